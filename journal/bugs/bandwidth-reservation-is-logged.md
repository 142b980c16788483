# SCTE 35's reservations of bandwidth were logged as cues

**Found by** a reading of the code against the standards that it relies on.

**Showed.** By reading: a `scte35` line every 10 s, among the real cues.

**Cause.** Only the null command counted as a heartbeat.

**Fix.** Both do, unless they bear a segmentation descriptor.

**Test.** `ContentWatchTest.LogsEachCueOnceAndNoHeartbeat`.

**Cost.** None.
