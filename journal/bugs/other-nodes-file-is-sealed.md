# Another node's file passed as the source's

**Found by** an independent check of the operator's tools.

**Showed.** A relay's file was copied over the source's of the same name. 157 missed frames became 0, and the record was `sealed`.

**Cause.** All nodes used the same names, and any key of the set could seal any file.

**Fix.** Names no longer collide. A seal names the key and length of the file before it, and the one after it must be the same node's. In a
report of a node's file, every seal must be that node's, unless the file was there when its key first came to the folder, as after a change
of name.

**Test.** `AsRunTest.AnotherNodesFileIsNoPartOfANodesRecord` and `EveryKindOfEditShows`.
