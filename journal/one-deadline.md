# One deadline from two sources

All figures are simulated unless they say otherwise. A world "keeps" its promises if it breaks none, missed frames included.

## The problem

The audit's real processes broke promises that 20,000 random worlds had kept: all edges 170 to 214 ms early for three minutes (401),
edges 20 to 50 ms apart (410, 414, 415), pictures out of order (412), and a backlog played seconds late (312, 410). Every case had an
encoder that did not keep time while a source failed. The simulated encoder was always punctual, so a frame's capture time was its
arrival at both sources, and nothing that smooths or compares times had ever been tested between two of them.

`worlds hiccups` (f84e803) has the audit's encoder: it falters, stutters and pauses. One source may hear it over SRT, 120 ms later, and
a caller that gives up a frozen source brings a backlog. A thawed host reads its input up to 30 ms after it first runs. The sources
freeze, starve, restart, lose input and are parted in turn. It showed the audit's faults at once, and a crash.

| | worlds | kept | early | late | skew | order, bytes or names | false or no gap | missed, in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the product of 7a55ca0 | 150 | 66 | 44 | 27 | 34 | 3 | 4 | 2,169 |
| no timer or threshold in smoothing; logs outlast a pause | 150 | 112 | 4 | 3 | 1 | 0 | 1 | 474 |
| smoothing forgets the past; spares go on through a stutter (7dcdc8c) | 300 | 227 | 1 | 0 | 0 | 0 | 0 | 866 |
| and copies are ordered by their stamps (ea3a99f) | 100 | 95 | 1 | 1 | 0 | 0 | 0 | 59 |
| all that follows but the last two fixes of inputs (d88aa22) | 500 | 481 | 1 | 0 | 0 | 0 | 0 | 181 |

Four of the last 500 also had an HLS segment under two numbers, which the table does not count.

## Capture times

| option | verdict |
| --- | --- |
| The leader signs its line from stamps to times, and the follower coasts on it | Weighed on paper. A late frame is captured at its arrival less the smoothing, not on the line, so the two would still have to agree on the smoothing |
| A thawed leader leaves its backlog to the spares | Weighed on paper. A leader that is cut off or on a thin line does not know that it is late |
| Capture time is a continuous function of the last few seconds' arrivals | Kept. Arrivals that differ by a millisecond give times that differ by a few, and nobody need talk |

Three things were not continuous.

- The fit started afresh when a *timer* had ended the last frame. A frozen source has no timers, so after each pause one source smoothed
  by 50 ms and the other did not. Now smoothing rests after a gap in the arrivals, by degrees between 200 and 300 ms.
- Smoothing was switched off and on by the mean misfit. Our first cure made that a slope. But the mean remembers 64 frames, and a source
  that had lost some of them was still 31 ms from the other (`hiccups` 144). Now only the frame's own lateness counts: all of the 50 ms
  up to 75 ms late, and none from 125 ms. That also replaced the rule that restarted a fit which was a second out.
- Our first rest moved the line by a share of the lateness. In a stutter that multiplied a jitter of 1 ms by ten (`hiccups` 104).

The recorded ffmpeg traces of capture-time.md were not replayed. The unit test of an encoder that falls behind by 3% still spends nothing.

**The offset between the inputs** was measured afresh in each epoch, in two places. Just after a takeover that meant one to five
landmarks, all from a backlog, and the new leader then took three minutes to shed the error at 1 ms a second. That fits 401; the
likely cause of the late times is under "Real inputs". There is now one median of three seconds, which a leader feeds too (db0d72c). It
decays only while the other source is in touch: parted sources each moved towards their own input, and with SRT at one of them
edges drifted apart by 2 ms a second (`hiccups` 583; 6a42b7f). The price is that a leader whose partner is dead keeps its offset.

With that, a new leader no longer copies its predecessor's times frame by frame, nor pushes its first frame 8 ms on.

**A caller's backlog** now goes by its stamps, if they carry on from the old connection's after a break of over a second. What was late
at the encoder meanwhile cannot be told, and leaves at the time at which it should have come (`hiccups` 629, one frame 53 ms early).

## Real inputs

The simulator had the wrong story for the audit's late backlog, so the rule above did not cure it. With real processes on loopback, a
source that was stopped for 5.8 s under `srt-live-transmit` played up to 100 frames late, by up to 2.7 s, in about half of the runs. The backlog came
on the *old* connection. libsrt gives no time for what is left in one that has broken, and we took the time of reading. Such packets are
now in doubt for the length of the freeze, as a pipe's are, and go by their stamps: 0 of 10 runs (3ee08e0).

In the audit's next round a starved follower still gave seven frames the time of its thaw (608). By reading the code: if a freeze falls
between a read that empties the socket and the reading of the clocks, the socket counts as empty at the thaw, and every kernel stamp in
the backlog as too old to be true. A stamp may now reach back to the reading before (cd84c85). A unit test shows that case. That it was the cause
of 608 and 401 is not shown.

Still open: two sources whose inputs really come at different times, as when a hypervisor holds back one host's packets, give different
times, and edges that play different copies are apart by that much. Run 606 of the audit, 86 ms among stalls of its hosts, may be such a case.

## Order at the edge

We had assumed that two pictures' times differ by more than two sources' times for one. A burst puts fifteen pictures into 15 µs. An edge
with some from each source saw deadlines run backwards by a fraction of a millisecond, dropped those frames, and blamed a shortened
latency. That was most of what a short freeze cost under a faltering encoder. And a new epoch's *earlier* picture with a later time was
played (412).

Now the stamps say which picture comes first, where the encoder's and the source's agree, and a frame that is due up to 4 ms before the
last follows it at once. Our first version then passed such frames over as too late, because it compared with their own deadlines.

## Gaps

- Between two epochs an edge counted pictures by time if the stamps had jumped, and so logged an encoder's restart as a gap: 44 of 5,300
  `splits`. It now logs none. The price is a source that lost its input *and* saw the encoder restart, which cannot count what it lost:
  1 of 1,200 (`splits` 240).
- A leader that was out of touch left numbers for every skip in the stamps, so a pause was logged as damage, and cost as many real
  frames when the split healed (`hiccups` 186). It now waits 120 ms for a counter to show a loss. A loss of a multiple of 16 packets
  with neither tables nor sound in it goes unlogged, as it does with one source.
- A leader that restarted within a pause led again before the standby, which had the pictures that it lacked. It now lets that go first.
- With a lender forgotten in any pause of 700 ms, a loss just after one was not borrowed (210). Logs now age by the stream and not by
  the clock, which also ended the crash and left one rule for a restarted encoder's tables. As either-source.md foresaw, a follower
  then waited for a dead leader's loan, so nobody waits for a lender that has been silent for 400 ms.

## What a wider sweep found

**A late loan took the input back.** In `takeover` 702587 at a4934cc an edge played frame 1503 after 1511, one frame twice and one with
wrong bytes. The leader had waited 230 ms for a loan, given up, and passed on its own input after the hole. Then the first part of the
loan came, and in the next short silence it was passed on too. A loan must now go on from a packet after the last hole that was given
up. On a4934cc with that rule the world keeps its promises, but its edges then play another epoch, and at b6332a7 it keeps them anyway.
So the proof is the unit test, which fails without the rule.

**Frames neither played nor logged.** The sweep had 25 such `splits` worlds among the seeds from 700000 to 709000. We expected one cause.

| cause | worlds | rule |
| --- | --- | --- |
| The old leader had no input, so the new one left no numbers, even for pictures that it had seen itself | 705664 | It leaves a number for each of those. That also ended 13 missed frames at two edges |
| The encoder restarted in a split, and an edge had used the numbers of the first pictures since. This was the price of ea3a99f | 703664 | The edge counts from the frame at which the stamps start afresh, if that has reached it |
| One of those two; not traced | 705530, 706060 | |
| A hidden loss lay just before an epoch's first frame, the one place where a leader did not wait for the tables' counter | 701649, 704474 | It waits there too. These two had missed frames, and now miss none. Our first version also opened a needless epoch after a pause, which a test caught |
| A source that is alone loses whole pictures, and no counter shows it | 13, such as 704520 | **None** |
| The encoder restarts, and a source is killed, paused or loses input near that time | 702419, 705088, 705636, 708664, 708666, 708866 | **None**; not traced further |

The 13 were sorted by their logs. In eight the input was cut for under 90 ms, between two sets of tables. In five it was cut for about 1.5 or
3.8 s, which fits a multiple of 16 sets of tables. The simulated stream has no sound, so only the video's counter is left, and that fits once in 16.
The source then sees just what an encoder's pause looks like. To log these would bring back the false gap for every pause in a split
(`hiccups` 186), which is far more common. An RTP input numbers its datagrams, and so has no such case.

| worlds kept, and frames missed in all | `splits` 1 to 200 | `hiccups` 1 to 100 | `takeover` 1 to 60 |
| --- | --- | --- | --- |
| b6332a7 | 196, 237 | 96, 79 | 45, 940 |
| with the four rules | 196, 237 | 96, 79 | 45, 939 |

The same worlds break the same promises in both.

**A lower number after a higher one**, said the checker of a real run of `either-source` whose machine stalled for up to 2 s: "number 331
of epoch 2514800182 followed number 335 of epoch 1390198788". Only the verdict was kept. By reading, an edge cannot do that. Playout refuses
any number below the next to be accounted for, and cues frames in the order of their numbers; the stamps only bar frames, and never
reorder them. Nor is the 335 the edge's word. The checker finds an epoch's first frame by the time of the `playing` line, and counts up to there. The
same verdict says that 331 "was frame 341, and elsewhere frame 331", 1,682 times over. So the line was most likely matched ten frames late,
which would make the true last number 325. The run's second `out_of_order` at that edge, three `partial` frames and one `corrupt` packet cannot be
traced from the verdict; the lab's own sockets dropped 529,250 packets in it.

## Frames

| worlds kept, and frames missed at the worst edges in all | 142 `ailing` | 104 `ailing`, plain lines | 70 `takeover` |
| --- | --- | --- | --- |
| before (1e4111f) | 101, 1,709 | 92, 398 | 53, 716 |
| a node leaves a source that has lost the lead (5a12eff) | 104, 1,415 | 93, 158 | 54, 582 |
| and an edge stops asking for all that it holds, at any spare (88392dc) | 106, 1,257 | 93, 191 | 56, 628 |

Relays used to stay for a second with the source that had just failed them, until their own tally showed it.

The last row took 4% off the wire, but `found/crowded-takeover` lost frames in 2 of 16 seeds and before in none: an order says what is
useless as a lead, which is stale behind a queue. So an edge now does this only when it has really had both copies of a frame (8576d0e).
On the first 80 `ailing` worlds, 59 kept their promises at 1e4111f and 62 at d88aa22, with 1,565 and 1,094 frames missed in all. Other
work had landed between the two.

Most of what is left is at single edges with thin or busy lines, and at sources with little uplink. A half-failing leader's frames and
the spares both travel, so those lines carry up to two feeds. Relays would have to know which frames a child has from the other stream.

A node that joined within a latency of a takeover was told only of the newest epoch. It is now shown the earlier ones and their spares
(1e4111f): `found/restart-after-takeover-10s` went from 0 of 90 seeds to 36 of 36.

## What could not be deleted

Sixteen rules of the handover, the watch and playout were switched off one at a time. Twelve each failed a test that shows a picture played
twice, a wrong gap or a needless takeover. Four failed none. Three of those were then measured:

- Signing always after the short wait, and never withdrawing a needless spare, kept 57 of 80 `ailing` worlds against 62, with 1% more wire,
  though fewer frames were missed in all (802 against 1,094). That is no clear gain, so both stay.
- A follower that signs as soon as it is locked showed no wrong time in 100 `hiccups`. The fault that the wait cures showed in under
  1 of 200 worlds, so that is too few to remove it.

So `source`, `marks` and `feed` did not shrink, and are still far above the 5,768 lines that were asked for.
