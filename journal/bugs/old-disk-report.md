# A source with an old disk left out time on air

**Found by** an earlier independent review.

**Mended.** Its report lacked 1,951 of 4,200 frames. Sources now copy each other's entries, and what none has shows as unrecorded, with a
remark (see `../one-account.md`).

**Test.** `AsRunTest.ASourceBackWithAnOldDiskSaysWhatItDoesNotKnow`, `TelemetryTest.ASourceThatWasAwayCatchesUpWhetherItFollowsOrLeads`.
