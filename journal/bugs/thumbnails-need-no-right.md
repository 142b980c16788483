# Anyone who reached a status port got thumbnails

**Found by** reading; it was a known issue.

**Cause.** To ask by address was enough. That guards only against a web page which points a name of its own at the port. The monitors' tokens were as open.

**Fix, in part.** By address, only this host and private networks get them. Anyone else must use a name or address that `status.names` lists.

**Test.** `StatusSite.GivesNoPictureToAStrangerOnTheInternet`.

**Left.** The port has no login, so a neighbour on a private network, or a stranger who knows such a name, still gets them.
