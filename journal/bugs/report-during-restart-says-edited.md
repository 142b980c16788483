# An untouched record was called edited

**Found by** an independent check of the API and the reports.

**Showed.** 12 of 221 reports that ran while the source restarted.

**Cause.** The files were listed first and the head was read last, so a file that was begun between seemed removed. A seal's pointer to the next file had the same race.

**Fix.** The list, the seals and the heads are read first, and again if the list has changed meanwhile.

**Test.** `AsRunTest.ARecordIsSealedThoughItsNodeBeginsAFileWhileItIsRead`, and the script: none of 2,139.
