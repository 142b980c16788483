# A source whose machine had been paused took the lead, and every site played early for minutes

**Found** by an independent check of the core (`tests/cases/sources/paused-leader-plays-early.py`). The leader's oscillator stood still for 3 s. It woke,
unseated its healthy successor, and every edge played up to 170 ms early.

**Cause.** Its backlog was stamped with the time of waking, and its measure of the feed's capture times was in local time. Both outlived the
refutation of the clock. So it signed spares that were too early, found the leader's right times to contradict them, and kept its own as an offset.

**Fix.** That of [leaders-clock-jumps](leaders-clock-jumps.md). The backlog is timed by its stamps, the measure is dropped, and the source settles for 2 s again
before it signs spares.

**The same mistake elsewhere.** A paused standby did the same as a paused leader. And a lone source that lost over a second of input while it stood still took
the skip in the stamps for a restart of the encoder, so no edge logged those pictures. They are counted now, up to the 10 s that hold for any loss.

**Tests.** `ClockJump.*`. Simulated at 50 fps:

| standstill | before | after |
| --- | --- | --- |
| the leader, 3 s | 1 missed, 772 off | none |
| the standby, 1 s | 2 missed, 876 off | none |
| a lone source, 1 s | 55 off | none |
| a lone source, 3 s | 157 missed | 102 missed |
| the same, with its input lost | 167 missed, 17 logged | 151 missed, 151 logged |
