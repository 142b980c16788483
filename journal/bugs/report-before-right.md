# Time before a site's right counted as unrecorded

**Found by** an earlier independent review.

**Mended.** Nothing said from when a site was owed the feed. The leader now records it (see `../one-account.md`).

**Test.** `AsRunTest.ASiteIsOwedNothingBeforeItExistsAndHasARowIfItNeverCame`.
