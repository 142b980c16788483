# The file after a renewal could be removed unseen

**Found by** an independent check of the record's fixes.

**Showed.** 88 missed frames went with it, and the report was `sealed`.

**Cause.** Only the key that sealed a file can name the next in its seal.

**Fix.** A running node keeps the former key for that.

**Test.** `AsRunTest.TheFileThatFollowsARenewalCannotBeRemovedUnseen`.

**Left.** It is still so if the key changes while the node is stopped, and on the day of an upgrade.
