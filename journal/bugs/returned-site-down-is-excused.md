# A site that had once left a feed was excused when the plan gave it the feed again

**Found by** an independent check of the operator's tools.

**Showed.** It was dead for a match, with no alarm and no unrecorded time.

**Cause.** Its last word, that it had left, stood for ever.

**Fix.** A host that the plan has on the feed is absent 10 s after that word.

**Test.** `TelemetryTest.AnEdgeThatHasLeftIsAbsentOnceThePlanGivesItTheFeedAgain`.
