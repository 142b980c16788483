# An edge that restarted while cut off logged no stall

**Found by** an independent check of the core.

**Showed.** No `stall` in 15 s.

**Cause.** Playout watched for stalls only once it had an epoch.

**Fix.** After 3 s without one it logs a stall, as cut off or as having no word from the source, and `resume` when it plays. It does not
enter the stalled state: that would charge an edge that started before its source with the frames that it passes over as it joins.

**Test.** `PlayoutTest.AnEdgeThatNeverHearsOfTheFeedLogsAStall`.
