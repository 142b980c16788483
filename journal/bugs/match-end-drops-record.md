# An edge threw away its unconfirmed entries when its right ended

**Found by** an independent check of the operator's tools.

**Showed.** A dropout of 600 ms as a match ended left a site with 390 of its 600 frames in a sealed report, and a full disk at the source with none.

**Cause.** The feed's telemetry ended with the feed, after one burst of last reports. An edge without the right has no place in the feed's tree, so it
had no way to repeat them.

**Fix.** The entries outlive the feed, and go as signed parcels through any relay to the feed's sources, until one signs that they are on its disk
(`leftovers.h`). Keeping the feed open for a while was considered, but no time is long enough for a source that is down, and the edge would be in the
tree without a right.

**Test.** `Record.EqualsTheDecodersCountsOrShowsTheDifferenceAsUnrecorded`, whose rights also end for good.

**Cost.** A new message, and two signature checks and a signing at each source for each parcel, off the feed's thread.

**Left.** A parcel needs a server with a link to both ends. What an edge holds is lost to the sources if it is restarted or revoked first; its own
record has it.
