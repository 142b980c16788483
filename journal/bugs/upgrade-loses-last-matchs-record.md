# An upgrade lost entries that no source had yet

Found by an independent check of upgrades.

**Showed.** The source's report called seconds unrecorded that the site had played.

**Cause.** Only the entries of open feeds were handed over. Those of closed feeds, and those inherited in an earlier upgrade, were not.

**Fix.** All that are still held are handed over.

**Tests.** The script of this name.

**Cost.** None.
