# A source that was away does not catch up on what the other collected before its restart

**Found** by an independent check of the operator's tools: the standby's report gave a site 2 missed and 20 s unrecorded, where the leader's gave 93 and 0.

**Cause.** The log that sources share is only in memory.

**At first no fix was aimed at it.** `tests/cases/sources/standby-cannot-catch-up.py` passed once after the record's other fixes. The cause was still there, so it stayed among the expected failures.

**Fix.** When a source first meets another, it reads the newest 32 MB of its own record, and shares those entries in a second log. Only files that agree with its own seal count, or an edit
on one disk would be sealed on the other. The copies go to the disk and not to the wall, since they may name hosts that are long gone. Putting them at the head of the first log was
considered, but the news would then wait behind two hours of history.

**Test.** `TelemetryTest.SourcesCatchUpOnWhatAnotherCollectedBeforeItsRestart`, `AsRunTest.ASourceRecallsForOthersOnlyWhatItWroteItself`.

**Cost.** By arithmetic: after a restart, up to 0.4 Mbps each way between the sources for up to six minutes, and a second log of up to 16 MB in memory with its index. One more byte in a message.

**Left.** A source that was away for more than those 32 MB still says that the rest is unrecorded. Its wall does not count what it copied in this way.
