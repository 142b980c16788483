# The file after a renewal could be removed unseen

**Found by** an independent check of the record's fixes.

**Showed.** 88 missed frames went with it, and the report was `sealed`.

**Cause.** Only the key that sealed a file can name the next in its seal.

**Fix.** A running node keeps the former key for that.

**Test.** `AsRunTest.TheFileThatFollowsARenewalCannotBeRemovedUnseen`.

**Left.** It is still so if the key changes while the node is stopped, and on the day of an upgrade.

**A restart just after the renewal** lost the former key before any entry had begun the next file. A renewal now begins that file at once, for each day that is open
(`AsRunTest.ARestartJustAfterARenewalLetsNoFileBeRemovedUnseen`).
