# One ranking of the two sources

**Problem.** A follower had a list of reasons to take the lead, and a leader had two to take it back. Where they disagreed the sources duelled, at 100 epochs a second or more.
[The first duel](breaches-under-stalls.md#the-duel) got a guard for its own reason. An independent check then found one over lost pictures. A change of timing showed a third, in `HeldSlate`: the standby took over for a lost input, from a leader that held the slate by command.

| option | outcome |
| --- | --- |
| A guard for each reason | It left two duels |
| A fenced leader gives way to any higher epoch | It changes the end of every split, and does not end the third duel. Not built |
| A fenced leader gives way to a higher rank | An edge that reaches both sides could lead the larger side to a source that it cannot hear. Not built |
| **A follower asks what the leader would do** | Chosen |

`feed/ranking.h` has the two questions, and both sources ask them of the same beacon: which has more to air, and whether a leader withstands a rival that lacks the lease.
A follower takes no lead that the leader would take back, and a leader does not move above a rival that would withstand it. The wait is short, since a follower's votes end the fence.
The rank used to count only beside a slate. Now pictures outrank none, so a source that returns from a stall takes the lead back from one that has only sound.

A leader that met a higher epoch, and was to move above it, could wait up to a second in that epoch and publish there. It now moves at once. That was found by reading, and no world has shown it.

**A wrong guess.** To count video that a sender's tables list but that never comes as lost pictures broke a test of the input's alarm, and was not needed: such a leader has no frames, and is replaced for that.

`Ranking` in `takeovers` loses and regains each encoder's pictures while the sources part, freeze and restart.
