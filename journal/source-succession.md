# Restart, takeover and split brain as one rule

## The problem

A source must restart with an empty disk and keep the timeline. A standby must take over without losing
a frame. Two sources that both lead must never give one name to two contents. Built as three features,
each would need its own handshake and its own proof.

## Options

These were weighed on paper; only the last was built.

1. **The standby continues the same symbol stream.** With a shared key and the same encoder it could make
   identical symbols, and would be just another relay. But it cannot know the capture times that the
   leader gave its last few frames, and a leader that is only cut off goes on using the same sequence
   numbers. Parity over two versions of a symbol decodes to garbage.
2. **The sources elect a leader.** Two machines have no majority, and a third voter puts a coordinator on
   the path of the feed.
3. **Every source starts as a follower, and any spell in the lead is a new epoch.** A node follows the
   highest epoch that it has seen, and keeps the previous epoch's symbols until their deadlines. Safety
   needs no agreement: epochs have random low digits, so rivals never share one.

## What follows from it

A follower is a relay with its own input. Relays hold it as their standby, so when the leader dies they
move to it by the ordinary failover, and it repairs the old epoch's holes from its cache. After 280 ms
with no new frame from anywhere, it finds the leader's last frames in its own input by their bytes, and
carries on with the next number. A restarted source does the same with nothing to match.

280 ms is the shortest wait that lets the standby reach a live leader through a relay when only their own
path is cut (80 ms of silence, and two short round trips). In `takeover`, simulated, the cut at 85 s
causes no takeover, and the kill and the pause cost no frame.

A source that hears nobody does not take over. Otherwise an isolated standby would return with a higher
epoch and unseat a leader that had been serving everyone.

## One rule for being in touch

That sentence grew into six timers, one for each fault found, and the last (`4615b58`) was never shown to
cure its fault. So we wrote whole nodes into a test on a network without loss, where a race can be run at
every instant (`lab/takeovers/races_test.cpp`). With the encoder pausing for 200 ms, the timers let an isolated
standby lead at 4 of 25 instants. They asked whether it had been heard since the leader's last frame, and it
had, during the pause.

Now the failure dates from the first frame of the standby's own input that the feed lacks, and a node that
also lacks it must have heard the standby since (`597546e`). Asking that the witness itself be starved also
stopped a needless takeover where only well-fed edges join the two sources. The same rig plays a picture twice
at 4 of 5 offsets if the edge's check on digests is taken out, which that fix also lacked until then.

| tried, on random worlds in the simulator | result | kept |
| --- | --- | --- |
| a wait of 140 ms instead of 260, over 600 failures | 4 with misses instead of 7, but 37 frames against 47, and the worst 25 against 17 | no |
| no 120 ms of listening after a break, or 20 ms instead of 60 for frames in transit | the time to take over did not change: median 285 ms, 460 at worst in 200 worlds | no |
| a source that gives way keeps its own frames, to go on from | a successor that fails at once no longer costs a gap | yes |
| with another encoder, 680 ms while there is no keyframe to send (`d544e24`) | 13,803 frames lost at the worst edges of 600 cases, against 16,187 | yes |

Where every witness is far away, the takeover waits a round trip for one. That is the rule's price.

Going on from its own frames first made a source unseat a second encoder that was only waiting for its
keyframe, and reuse the numbers that edges had logged as a gap. And with edges 300 ms away two sources unseated
each other every 700 ms, as neither's frames could arrive sooner. A new leader is now left alone while its
beacons go on (`83a5414`).

## One edge, and no relay

A clock locks to a server or to two edges, so a restarted source with one edge waited 3 s for a lock that could not
come, and then led on that edge's reading anyway. It now does so 1.2 s after its start, if it has heard nobody
else and has had 500 ms to measure the path. Simulated, with 5% loss and 20 seeds of two restarts each:

| round trip, ms | 2 | 40 | 150 | 250 | 380 |
| --- | --- | --- | --- | --- | --- |
| median recovery before, s | 3.47 | 3.53 | 3.87 | 4.17 | 4.60 |
| after | 1.57 | 1.57 | 1.57 | 1.67 | 2.13 |
| runs within 2 s | 20 | 20 | 20 | 19 | 0 |

Measuring for 300 ms gave 2.10 s at 380 ms, and moved the delay by up to 6 ms instead of 2.

## Where a takeover still costs over 12 frames

Of the takeover worlds 2001 to 2500, simulated, seven do, and 2041 did before.

| seed | frames | cause |
| --- | --- | --- |
| 2156 | 67, now 38 | the sources' region has no relay and is cut off. Among five relays or more, its edges never called a source, and a cut of 15 s cost 352 frames. Now both cost 38, until a source serves them |
| 2212 | 53 | the sources are cut apart, and the only relay is 300 ms away. A witness that lags looks starved, and they unseat each other four times |
| 2333 | 37 | as 2156, with four relays. The edges reach the sources, and are served only after 1.4 s |
| 2464 | 22 | every link inside the sources' region is cut, so the feed must go out and back over 300 ms each way, through a takeover |
| 2041 | 16 | two encoders trading the lead. It loses none now, but its run differs, so that may be chance |
| 2180 | 15 | the leader is killed, and 0.4 s later both relays are cut off, with the old epoch's repairs outstanding |
| 2225 | 13 | the new leader is cut off from its own region, so the feed must go out and back over 200 ms each way |
| 2465 | 13 | two takeovers in 0.6 s, with every relay 200 ms or more from the sources |

Making a source that has given way wait 680 ms for its first frame took 2212 to 27 and 2030 from 7 to 0, but 2057
from 1 to 23 and 2460 from 2 to 4. It was not kept.

### The 36 of worlds 10001 to 12000

At `310a634`, simulated, 36 of these 2,000 worlds lost over 12 frames. They were sorted by their logs; only the first
two causes were confirmed by a change that removed them. In nearly all, a second fault follows the first within seconds.

| cause | seeds (frames) | state |
| --- | --- | --- |
| an edge that is cut off from its relays gives each a trial of a round trip and 150 ms before it tries a source. Among six, the first is due again before the last is done | 11925 (58), 11179 (42), 10926 (21), 11558 (19), 11300 (19) | mended: 1, 4, 0, 3 and 3 |
| the relays answer but cannot reach the leader. They show room, so edges that could reach it do not insist | 10179 (54), 10681 (39), 10172 (30), 10009 (26) | see below |
| nothing in reach takes the edge. In 11466 a full relay answers, which keeps the edge from calling a source; in 10341 the source has uplink for about five of 13 | 11466 (121), 10341 (64), 10963 (23), 11590 (18) | open |
| the leader is cut off from its own region, and the sources unseat each other three or four times | 10166 (125), 10343 (47), 10094 (30) | open |
| the new leader is cut off at once, so a second takeover follows the first | 11204 (25), 11759 (20), 11739 (15), 11349 (14), 10233 (14) | open |
| two encoders: a source leads just as it is cut off, and on its return unseats the one that served everyone | 10954 (64) | open |
| the takeover or failover works, but the feed then crosses one or two paths of 200 ms or more with too little time left for repair | the other 14, from 11941 (69), 11800 (48), 10052 (48) and 11894 (47) down | open |

Now a silent relay costs an insisting edge more than a source does, and its trial ends as soon as a server that answers
can be tried. For the second cause we tried not counting the room of a relay that is no further on than the parent.
It cures those four, but when both sources have been out, edges reach the new leader before its relays do.

| worst edge, frames | the 36: sum, and worlds over 12 | 10001 to 10500: sum, over 12, slow recoveries | kept |
| --- | --- | --- | --- |
| before | 1,325, 36 | 524, 9, 2 | |
| a source before silent relays | 1,168, 31 | 504, 9, 2 | yes |
| and before starved ones, at once | 1,107, 26; 11204 rose to 75, 11349 to 50, 10233 to 45 | not run | no |
| the same after 200 ms | 1,065, 25; 10233 rose to 39 | not run | no |
| the same after 400 ms | 1,066, 27; 11349 rose to 26, 10233 to 22 | 425, 6, 3 | no |

The last gains on the whole, but adds a slow recovery and was not tried with hundreds of edges at one source. These
seeds guided the change, so they are no longer unseen.

## Starved nodes, and what is left

The nodes that this page calls witnesses are now "starved peers" in the code. The leader's state is a type (none, new, sending), and the
15 named waits are 6 (`e24beab`); some of the old values survive as multiples of those. The rule was not changed much, because
the worlds that still lose frames gave no better one.

| tried | 20 worlds that had lost frames in a takeover: sum at the worst edges | kept |
| --- | --- | --- |
| before | 146 | |
| a leader is new until its frames reach a third node (`d69f3d7`) | 141 | no |
| a node that is behind and still gaining is not starved (`48470d7`) | 123; the same with both | yes |

All of that gain is world 170, which lost 18 frames again after later changes to fetching, so it may be chance. The rule stays because it is
true. It also kept a standby from acting on the leader's own proof of a loss, as no node is starved then (`6ae17d4`).

A standby with another encoder that is cut off just as it leads now steps back after 1 s (`e2452db`), which took world 310 from 43 frames to none.

Takeover worlds 1 to 400 with plain lines, simulated. The way of fetching was replaced and then changed between these rows, so they do not measure succession alone.

| commit | every promise kept | over 12 frames at the worst edge |
| --- | --- | --- |
| `f25bca8` | 377 | 9 |
| `4309fbe` | 387 | 8 |
| `6ae17d4` | 381 | 11 |

The aim of 99.5% is missed. By their logs, in the last row:

| cause | worlds |
| --- | --- |
| the new leader is cut off within 0.7 s, and news of that takes a round trip to distant nodes | 18, 355, 229, 287 |
| the follower is cut from the leader, so it hears of the feed only by distant relays. It leads late, or needlessly, and the feed then crosses two long paths | 100, 352, 170, 87, 341 |
| the takeover is prompt, and the edges are slow to get its frames | 289, 233 |
| two encoders, and the edges that only the follower can reach must wait for its keyframe | 257 |

Waiting for every distant relay to show that it has stopped would end the needless takeovers, and delay every true one by up to 200 ms. It was not built.

With a dropout of the source's line of 250, 450 or 650 ms, `takeover.toml` (2 Mbps, two edges a region) lost no frame in 12 dropouts of each length: with no standby, with
one, and with both sources behind that line. In world 94, a source that was mute for 169 ms cost a distant edge 5 frames.

## Counting pictures, not seconds

The audit (seed 43, `--chaos`, real processes) had two leaders with one encoder whose numbers for a picture differed by 95. The standby
had heard no frame for 2.5 s when it led. By then it had dropped the last frame that both had had, so it could not count on from it, and
it left numbers for the time that had passed. But the encoder was stuttering, 1.6 s behind, and had made far fewer pictures.

Pictures are now counted by what the encoder made, and never by when they came, wherever that can be known:

- A follower keeps its input from the last common frame, for up to 5 s more, and counts on from it. RTP numbers then go on too.
- A pause is no hole if the stamps on both sides are one picture apart. Before, any pause of 250 ms was one.
- Across a real hole the stamps give the count. Time does only for another encoder, or a restarted one.

Trusting any stamps within 5 s was wrong: a restarted source whose encoder had restarted too left 250 numbers for over 400 frames.
Without common bytes they must agree within 1 s. The test also found that a lost picture left no mark when the wait for a loan had
ended the frame before it.

Run again (with RTP input), the audit's edges logged 2 frames at that change, where the standby's own input had lost 42 ms. It also
showed a fault that the fresh numbers had hidden: an edge that changed leaders served an HLS part without those two pictures, as their
numbers ran on. Across epochs the stamps now decide whether a part is whole.

A loss of exactly 16 video packets between two pictures still looks like an encoder that dropped them, and shifts the count by those.

## Two timelines

A source that restarts while cut off must start afresh. When the two timelines meet, the one with the
greater reading wins, which is the one that has run longer, so feed time only rises at any edge. A node
refuses a record that is not above its own in epoch, time and number, and shows its own to the source.
Each source sees the other's reading late, so two that started together each took itself for the older, and moved above the other every 10 ms
for ever. Readings within a second are now level, and the timelines' random names decide.

## What we guessed wrong

We thought the standby's frame numbers were one too high, because edges played number 1800 at the deadline
of the encoder's frame 1799. The tables before the first picture are frame 0.

Blame for a frame that fails its signature first went to whoever sent most of it. A frame made of one
honest and one lying parent's symbols then got both distrusted, and in 17 of 20 seeds an edge ended up
stuck with the liar. A supplier is now blamed only when it sent the whole frame, or when the true symbol
arrives and differs from its own (`981ccba`).

### Eight plain takeover worlds, looked at again

All still cost over 12 frames. The checker finds over a second to spare on the best path in each, so none is shown to be beyond any design.
Causes are read from the logs, and none was confirmed by a change.

| seed | frames | cause |
| --- | --- | --- |
| 100 | 69 | the successor is cut from its region. A relay that can reach it stays 1.1 s with the old leader, which is starved |
| 335 | 55 | the edges lose their region's relays just before the takeover, and far relays stay 0.6 to 0.8 s with the old leader |
| 352 | 95 | a follower that is cut from its region leads 0.9 s after the leader goes mute, and the feed must cross 330 ms of round trip twice |
| 289 | 61 | the successor's region has no relay and is cut off, and some of the 13 edges that turn to it get nothing for 2 s |
| 257, 287, 341, 355 | 45, 14, 18, 20 | not examined again |

In 100 and 335, and after a source's restart in `mixed` 8 and 44, an edge plays the new epoch's first frames and then loses half a second or more in one run.
That looks like a sender leaving out a backlog, since parity for frames near their deadline takes most of the room for catching up.
