# With two encoders, a leader that could not hear kept the lead

**Found** by an independent check of the core. Nothing reached the leader for 15 s, and every site was dark for 12.9 s beside a sound standby.

**Cause.** [deaf-leader](deaf-leader.md) had been mended by spares alone, and those need one encoder. A deaf leader's subscriptions lapse, so it sends no
frames. But its probes still told the standby how far it had come, and the standby took that for the feed's progress.

**Fix.** A node's word counts only while it hears this source (`StarvedPeers::is_deaf`). That also covers a relay or an edge that shares the deaf
source's site, after 2.6 s, since those may probe only once a second.

**Weighed and left.** Believing only answers, and never probes, needs no time limit. But after a standby's own outage a near, starved edge hears it a round
trip before any far relay answers, and it would unseat a sound leader. So deafness is counted only over time in which other nodes did hear.

**Tests.** `LeaderWatchTest.ANodeThatCannotHearHoldsOffNoTakeoverByWhatItSays`, and `AFarLeaderIsNotDeafForHearingLastThatThisSourceIsBack` for the opposite case.
In `tests/cases/sources/deaf-leader-two-encoders.py` the sites are now dark for 0.6 s.

**Cost.** None seen. In 24 small simulated worlds with a deaf leader, 16 of them with two encoders, 21 keep every promise where 12 did, and 260 frames
are missed where 7,809 were.

**Left.** A standby that goes deaf together with an edge at its site still takes the lead, since that edge hears it and is starved. By reading, the first source
takes it back within about 3 s. A leader whose line loses 65 to 80% of its packets keeps the relays just short of the lack that passes the lead; with two
encoders that cost the worst edge 9 to 66 frames in 6 of 16 simulated worlds.
