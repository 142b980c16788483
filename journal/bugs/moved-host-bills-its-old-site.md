# A moved host was billed to its old site

**Found by** an independent check of the API and the reports.

**Showed.** After `site` made a spare host Rome's, Oslo was billed 375 frames of a match that it had no right to, and Rome none.

**Cause.** Rights went by the table of sites, and rows by the site that the plan states for each host.

**Fix.** `Rights::placed_hosts` gives each planned host the site whose rights it has. The terms, the wall and the match cards go by that, whatever the host says of itself.
The stored plan is not rewritten, so logs that already hold such a move are read rightly too.

**Test.** `PlacedHosts.AHostIsOfTheSiteWhoseRightsItHas`, and the script.

**Left.** Terms that an earlier release recorded still name the old site.
