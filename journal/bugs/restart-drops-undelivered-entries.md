# An edge's restart lost the entries that no source had

**Found by** a reading of this journal ([match-end-drops-record](match-end-drops-record.md)).

**Showed.** The edges' own records had 573 frames played, and the source's 375.

**Cause.** Entries that awaited a receipt were only in memory.

**Fix.** They are in the edge's own record, so `as-run/undelivered` only says from which number on, for each opening of a feed. A new process reads them back and sends them as parcels.
A second copy of the entries would have been rewritten whole at each change, up to 4,096 for each feed.

**Test.** `AsRunTest.AnEdgeThatRestartsRecallsWhatNoSourceHadStored`, and the script, with a stop and a kill.

**Cost.** One small signed file is replaced about every ten seconds for each feed, and at most once a second. A start reads up to 32 MB of record on the writer's thread.

**Left.** No source takes a revoked edge's entries. Those older than two weeks are not sent again.
