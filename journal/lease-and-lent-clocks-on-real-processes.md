# The lease and lent clocks on real processes

An independent check tried [the last rules for sources](last-wrong-sources.md), [signing through an election](elections-and-sags.md) and [lent clocks](lent-clocks.md) where they meet other features.

It used the rig's `Tournament`, with wrong clocks and feeds of about 0.5 Mbps. It compared each picture's video packets, order and time with the encoder's, and the edges' RTP with each other. Logged gaps were read by eye.
The machine was overloaded, so single missed frames were not judged. Most rows are one run. Sound was compared only between edges, and HLS not at all. The scripts were not kept.

## A feed that nobody has taken can have two leaders

A pair carries `a`, which two edges take, and `b`, which none has taken. The edges are granted `b` from a time 10 s ahead. The set is then split for 22 s, with one source and one edge on each side, and one relay if it has any.

The standby's side stalled `a`, as it should. **Both sources signed `b` until the heal.** With an encoder for each source, the two edges aired different pictures for over 10 s, and no node logged `no_lease` for `b`.

| the set | two leaders |
| --- | --- |
| two feeds, upgraded on air from 0.4.0; in either order, with or without relays, or 45 s earlier | 6 runs of 6 |
| two feeds, new from the start; with or without relays | 4 of 4 |
| two feeds, upgraded, and split only once `b` had played for 12 s | no |
| one feed and no relay; the edges run, and wait for their right | yes |
| one feed; the relays run, and the edges start during the split | yes |
| one feed; relays and edges run, and wait for the right | no |
| one feed and no relay; the edges start during the split | no |

So the upgrade is not the cause. The likely one, from reading only, is in `Voting::next_roll`. It proposes no roll without seats while any relay or edge has a link to the source, though that node may be no candidate for a seat.
With no roll, no lease is needed. The test `Roll.OfAFeedThatNobodyHasTaken…` isolates its relay and its edge, which is like the last row.

The same fault has a kind side. With the first source dead before `b`'s first match, the standby played it in five runs of five, and `take-lease` was refused as needless. The manual says that it stalls.
A mend would bring that stall to those sets.

Without a split, the first match played in each of eight runs, also with either source dead, or with edges or relays still on 0.4.0. In a ninth, with no relay and a dead source, the grant was refused for want of keepers.

## Signing through an election

Three relays were 300 to 360 ms from the sources, on paths that lose 3 to 7%. The leader was killed or muted. From 0.3 to 1.2 s later the standby's input was cut for 0.3 s, or the set was split, or both. One run had raw UDP, and nine had RTP.

No picture was wrong, repeated or out of order, and no two edges differed in RTP. Skew was 2.0 ms at most. A standby on the smaller side signed at most 1.5 s of pictures from after the leader's failure, unless it had been elected.
Edges played again within 1.3 s of the heal.

In one run the standby had been elected before the split, and then kept the lease with two of seven voters, while the larger side stalled. That is the fence, as the manual has it.

## Two ffmpeg encoders

They ran live, with different rates and keyframe intervals, and the leader was killed. No moment was shown twice, every gap was logged, and the standby's status said why it was cold and whether it would pause.

| `encoder_delay` | the standby's encoder | seconds dark |
| --- | --- | --- |
| not stated | level, with the same first stamp | 11.3 |
| not stated | 2 s slower, with the same first stamp or another | 12.1; 12.2 |
| at the leader only | level | 11.3 |
| 0 at both | level | 1.8 |
| at the standby only | level | 1.7 |
| 0, added at the standby by a reload | level | 1.9 |
| 0 and 500 ms | 0.5 s slower | 1.7 |

That is what the manual and the changelog say.

## Lent clocks

Each set had three feeds, and ran for 40 s before its first fault. That the clock had been lent by then was assumed, and not read from the nodes. Skew was 3.1 ms at most.

| trial | result |
| --- | --- |
| One feed's input is cut at the leader, so the lead is split. Another's encoder stops and restarts. Then the second source dies | No frame missed, and a `hole` for the stop. Two runs |
| A lone source reboots, and later again with an edge | All feeds were back within 1.3 s of each start. Two runs |
| An edge is replaced by 0.4.0, the leader dies, and that edge is upgraded | Only that edge missed frames: 0.5 s, at its restart |

## Two false lines in logs

- An edge that rebooted with its only source logged frames 3434 to 3438 as skipped while joining, on two feeds of three. It had played them just before it was killed, over a second before its start. The line had `estimated`. It did not recur in a second run.
  It is mended. It needs a relay that stays up, and an edge that is back within the latency. The relay still has the dead source's last beacon, whose oldest frame fell due long before, and the edge began its log there.
  The rule that an edge with no bookmark logs only what fell due since it joined had a slack of one latency, and did not cover frames that had come. It now goes by each frame's own deadline, and has slack only between the pieces of a gap.
  With a source and an edge killed together and back 0.1 to 2 s later, 4 reboots of 10 logged up to 3 played frames, and now 0 of 20. With no relay, 0 of 10 did before. `JoiningADeadSource` has the trigger in virtual time.
- When the one encoder of a pair on raw UDP stopped for 5 s and started afresh, the leader warned that "the input broke while the other source was out of touch". Nothing had parted the sources. Both runs showed it.
