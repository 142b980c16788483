# A file that was cut at a stamp could pass as sealed

**Found by** an independent check of the record's fixes.

**Showed.** Cutting off an edge's late entries turned 238 missed frames into unrecorded time, `sealed`.

**Cause.** The fix for `copy-while-running` took what a short copy lacks to be under 20 s old. Entries can come hours late.

**Fix.** A file that is shorter than its seal is `unchecked` for every span up to the seal's end.

**Test.** `AsRunTest.ACopyOfARunningNodesFolderIsSealedAsFarAsItReaches`.

**Cost.** An honest copy that took a file before its seal, with a write between, is never `sealed` for that file's time.
