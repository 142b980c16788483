# A renewal made another node's file part of the sealed record

**Found by** an independent check of the record's fixes.

**Showed.** A folder with an edge's files added went from `edited` to `sealed`.

**Cause.** A key that began on an empty folder left no list, so its successor vouched for everything.

**Fix.** A key vouches only for what the node's earlier keys wrote or listed, if any of them has been there.

**Test.** `AsRunTest.AnotherNodesFileIsNoPartOfANodesRecord`.
