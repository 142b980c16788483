# With a standby, the failure of the leader's faster leg costs frames

**Found** by an independent check, whose report follows. `tests/cases/sources/leaders-fast-leg-costs-frames.py` shows it.

With a standby, the failure of the leader's faster input leg costs frames and a needless takeover. Without a standby it costs none.

Promise: docs/promises.md `spares` ("The loss of one of two ... input legs costs no frame"), IO-8; SOURCE-2 (edges see nothing of a takeover with one encoder).

How it shows: two sources, one encoder, two legs each, 120 ms apart (also with real RTP + default SRT legs: 2 and 3 frames). Only the leader's faster leg fails; three legs are whole.
0.3 s later the standby logs "the last source counts or times frames otherwise than their spares" and leads. Edges log 1 to 3 frames as
"the source restarted or changed", not all edges the same ones, which spoils the picture until the next keyframe. With legs 400 ms apart: 1 to 4 frames.

Cause (by reading): the leader goes on from its slow leg and times frames 120 ms later. The standby has signed spares for those at the true time, and
src/core/source/understudy.cpp:37 calls that a contradiction (leader_watch.cpp, `is_contradicted`). The new epoch goes on at the true times, before the deadlines of the
old leader's late copies, so an edge that holds a late copy drops it (`Playout::is_superseded`, playout.cpp), and has no spare for it.

How often: 5 of 5 failures in the script (clean paths), 8 of 9 with x264 on lossy paths. Control (no standby): 0 of 5.

**Tried, and not kept.** The takeover has to stay, since edges would otherwise play two copies of a frame at different times. So the new epoch went back to the first spare of which the leader had sent
a later copy, for edges to replace those.

That showed a second cause. The old leader, still on its slow leg, signs spares for the new epoch by its old measure, as late as its own frames were, and edges that take those drop the next.
So a follower signed none while the newest landmark showed that its input had slipped by over 50 ms, and one that had just given way waited for a landmark of its successor's own frames.

With all three the script lost no frame. Simulated, with legs 120 to 400 ms apart and each source 2 to 150 ms from the edge, 2 of 36 settings lost 18 frames, where 14 lose 64. But two fault tests failed:

- `Spares.ALeaderThatThawsAndTakesItsBacklogForNewMakesNoFrameLateOrTwice`. The old leader found a picture of its own lacking in the stretch that was gone back over, and took the lead again with late times.
  The edge was suspected first, wrongly. It did not help to go back only if no spare's bytes were contradicted, nor to leave out what the old leader had published.
- `Takeover.ASourceThatHasJustGivenWayCanCarryOnFromItsOwnFrames` lost 4 frames, as it needs spares from the epoch's first landmark. Without that wait, 4 settings lost 42 frames, two of them newly.

**To try.** A source whose own times for a stretch are late should not take over to mend it. And by reading, an edge that takes the new epoch's first frame for a copy of a spare asks for nothing until the
last late copy's deadline (`Playout::covered_until`), so that run should end where spares end.

The attempt is in [a patch](../trials/leaders-fast-leg.patch).

**Mended.** The slower leg keeps the feed's times, so the leader's frames still match the standby's spares ([ledger](../ledger.md)).
