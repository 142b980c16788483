# An honest copy of a running node's record was called edited

**Found by** an independent check of the operator's tools.

**Showed.** 5 of 10 copies, made file by file, failed the report.

**Cause.** The seal vouched only for the file's present end, and a copy takes the two at different moments.

**Fix.** Each write ends with a signed line. A file that is longer than its seal is proven by those. One that is shorter, and ends with one,
is `unchecked`, with a
remark (see `cut-record-is-sealed.md`): nobody can tell it from a file that was cut just there.
Once the node has stopped or gone on to another file, the seal says so, and a short file is `edited`. Renewing the seal less often would
make short copies rare, but would let the end of a killed node's file be cut unseen.

**Test.** `AsRunTest.ACopyOfARunningNodesFolderIsSealedAsFarAsItReaches`; `EveryKindOfEditShows` now also edits a file that nothing follows.

**Cost.** 160 bytes a write, at most once a second. A copy that spans the node's stop or restart can still be called edited.
