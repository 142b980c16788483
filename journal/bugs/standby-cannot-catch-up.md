# A source that was away does not catch up on what the other collected before its restart

**Found** by an independent check of the operator's tools: the standby's report gave a site 2 missed and 20 s unrecorded, where the leader's gave 93 and 0.

**Cause.** The log that sources share is only in memory.

**No fix was aimed at it.** `cases/standby-cannot-catch-up.py` passed once after the record's other fixes. The cause is still there, so it stays among the expected failures.
