# A planned site that never came was nowhere

**Found by** an earlier independent review.

**Mended.** Only nodes that reported were known. The leader now records whom the plan owes the feed (see `../one-account.md`).

**Test.** `TelemetryTest.ASiteThatNeverCameIsAbsentAndOwedItsFramesUntilThePlanDropsIt`.
