# successors-death-vanishes-from-report

**Found** by an independent check of the mends to upgrades and lines, on real processes of `8d120b11`.

**How it showed.** An edge is upgraded on air, and the new process dies 2.2 s after its start, in its trial, when it alone plays. This happens twice.
The old version comes back, and the decoder misses a few frames. The edge's own report leaves out those and a second that was played, and shows
nothing missed or unrecorded. Right outcome: both reports account for every frame, as played, missed or unrecorded. With the argument `control`, the
new process is left alone.

**Showed.** 2 of 2, with two deaths in each. The decoder missed 23 to 26 of 1,100 frames. The edge's own report gave about 967 played, with 0 missed
and 0 s unrecorded. The source's showed 1.3 s unrecorded. The control passes. The last release does the same (970, 0, 0).

**Cause.** Not traced. The killed process's entries seem never to reach the edge's disk, and its report does not mark the span between the other two
runs. Start at `Handover::go_back`, which clears the state.

**Not yet mended.** `tests/cases/upgrade/successors-death-vanishes-from-report.py` shows it.

**Cause.** Without a source's record no hole was owed, since it might be a time without a right.

**Fix.** The record says when a feed opened because its process started. A hole of up to 30 s around such a start is owed, as far as frame numbers fill it.

**Test.** `OwnEntriesTest.AnEdgesOwnRecordOwesTheTimeOfARestartButNotOneWithoutARight`, and the script.

**Left.** A longer outage still needs a source's record.
