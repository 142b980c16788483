# Milliseconds and bytes

Figures are simulated unless they say otherwise. Pairs are frames missed per million, and the wire.

## The problem

At `f0c82e3` one path was within a quarter of its floor. Sixty sites needed 1.7 times the least latency, and at 400 ms twice the least bytes.

| | floor | best design known, modelled | `f0c82e3` |
| --- | --- | --- | --- |
| `one-path`, latency for 99.9% | 213 ms | | 237 ms |
| `tight`, the same | 207 ms | 246 ms | 350 ms |
| `one-path`, wire at 400, 700 and 1,200 ms | 1.48, 1.16, 1.16 | 1.75, 1.29, 1.24 | 1.85, 1.40, 1.26 |
| `tournament`, wire at 1,200 ms | 1.06 | 1.19 | 1.22 |
| `tight`, wire at 400 ms | 1.06 | 1.45 | 2.20 |

In `tight`, backups that sent everything took 0.535 of the wire in symbols and 0.280 in parity. Half a feed reached edges as duplicates, and a third as parity that
rebuilt nothing. The planner added 94 ms to propagation: 17 for a frame's end, 37 for the worst jitter of two hops, 10 for handling and 30 for parity. One path needed 47.

A model of an Asian edge at 400 ms, with ideal codes, gave these designs:

| design | packets a symbol | frames lost when the near relay dies |
| --- | --- | --- |
| near relay, and a far one on request | 1.02 | 5.6 |
| near relay, and a far copy with parity (`f0c82e3`) | 2.65 | 0.004 |
| any two of three | 1.80 | 0.07 |
| **far relay with parity, and the near one on request** | 1.65 | 0.006 |
| the same with 20% parity | 1.20 | 0.17 |
| two far relays at 70% of one code, and the near one on request | 1.40 | 0.005 |

## First trials, on `f0c82e3`

They were small patches, run on seeds 101 to 116, and not committed.

| trial | where | before | after |
| --- | --- | --- | --- |
| *in-time*: a supplier needs 55 ms less lead to count | `tight`, 290 ms | 555; 2.45; 4 of 16 hold 99.9% | 30; 2.67; 15 of 16 |
| *far-first*: prefer a main supplier that a backup can cover on request | `tight`, 400 ms | 0; 2.202 | 0; 1.926 |
| *parity-ahead*: a little parity in the last round but one | `one-path`, 700 ms | 14; 1.402 | 0; 1.354 |
| | 800 ms | 0; 1.350 | 0; 1.294 |
| | 1,000 ms, 64 seeds | 0; 1.330 | 26; 1.289 |
| | 1,200 ms | 0; 1.259 | 0; 1.246 |
| those three | `tight`, 400 ms | 0; 2.202 | 0.4; 1.929 |
| *light-parity*: *far-first*, with parity for steady loss only | `tight`, 400 ms | 0; 2.202; 16 of 16 hold | **17**; 1.665; 12 of 16 |
| packets of 1,500 bytes | `tournament`, 30 s | 0; 1.234 | 0; 1.222 |
| the first two, on real processes | `tight`, 400 ms | 0; 2.21 to 2.25 | 0; 1.96 to 1.98 |
| | 290 ms, missed at the worst edge | 198, 18 | 3, 9, 6 |
| the first two, on two other maps | 450 ms | 177 and 35; 1.56 and 1.94 | 195 and 9; 1.48 and 1.84 |
| | 350 ms | 231 and 206 | **730 and 299** |

*light-parity* lost up to 22 frames at an edge, where a burst met a death. Of 200 `mixed` worlds, 184 kept every promise before, with *in-time* and with *far-first*, and 183 with
*parity-ahead*. Removing the least gathering of parity made `one-path` at 230 ms worse, 6,700 against 2,800. A faster pace for keyframes added nothing. A sliding window would
save 5% on `one-path` at 400 ms (modelled). Drawing from the source would shorten the slowest path by 0 to 23 ms, but its uplink carries eleven feeds.

## The rule (`f0d7372`)

**Suppliers are judged by how most frames arrive. Only parity and requests are timed by the worst case.** A supplier is in time if its usual frame is. Where slack is short, each
millisecond of it is a cost, so a node takes the fastest way without a cliff to fall off. And a main supplier costs what its backup would: one that leaves no time to ask any
backup bears the cost of a second flow. *In-time* and *far-first* follow from that.

We measured each part as [measured-lines.md](measured-lines.md#how-we-judged) describes, on `tight` cut to 15 edges and 28 s, and on 40 to 60 random maps at 1.35 or 1.55 times their floor.
Misses are in that page's unit, with a standard error of about 6. Bytes are feeds received at 400 ms.

| change | misses at 260 to 275 ms | on maps | bytes |
| --- | --- | --- | --- |
| The cost of a second flow counts against the main supplier | 0 | 0 | -0.18 |
| No 8 ms on top of the worst transit | 0 | 0 | -0.06 |
| 5 ms for a group's parity, not 15 (by the step from 6 to 0) | 0 to +19 | 0 | -0.03 for each 6 ms |
| A backup's groups gather for 5 ms, not 25 | +15 | 0 | -0.06 |
| A symbol waits for its answer if that usually comes in time | 0 | 0 | -0.04 |
| Parity in the last round but one | -11 | not run | -0.03 |
| Scarce slack as a cost | -12 to -25 | -46 | -0.02 |
| A relay does not back up one that it feeds | -24 | not run | 0 |
| A relay's holes are guarded after 40 ms, not 60 | -18, and +14 in the first trial | -17, -28 | 0 |
| A second backup flows where the first has little slack | -48 | -17 | 0; +0.11 near the floor |
| An edge with under 25 ms of slack would rather use the source | 0 | -13 | 0 |
| Early parity that only saves bytes is sized for a risk of 30% | | | `one-path` at 700 ms: -0.07 of wire |

Not kept:

- **A standing backup with parity for 15 or 20% loss, not 30%.** It saves 0.03 to 0.07 feeds, and missed more near the floor (+12, +22). Frames come first.
- **Less parity from a main supplier that a near backup covers.** A risk of 1% saved 0.02 feeds in one trial and nothing in the next, where it missed more (+20).
- **Twice the pace for keyframes.** No effect: the pace already follows the peak within the slack.
- **More of the source's uplink for the relay with least time.** -13 on maps and +4 on `tight`. In `tight` all four relays are short of time, since the near ones serve far edges.
- **Two far relays at 70% of one code** was not built, so the choice between it and one far supplier rests on the model alone. It would save 0.25 packets a symbol at the edges that have
  two far relays in time and no round of repair from either, which by our estimate is 0.05 to 0.08 of `tight`'s wire.

A wrong guess: that after a break a node should always skip ahead to frames that have a round of repair. At 270 ms no frame has one, so an edge that had missed one frame refused
every symbol of its backup for 300 ms. It now skips only where a fresh frame would have that round.

## `lowest_latency_ms`

It was the path's delay plus 90 ms: 109 where 60 played whole, and 245 on a 12 Mbps line where 255 lost 3% of frames. We bisected the least latency for 99.9% on 28 variants of `one-path`. On a
wide line it was the worst age of a frame plus 2 to 8 ms. On a thin one the largest keyframe decided it, and under 2.2 feeds a lossy path needed a round of repair as well.
`pull/lowest_latency.cpp` is a fit to that, with the same keyframe put through the thinnest share of an uplink on the way, and it goes by the second-best relay.

Measuring how late first copies arrive would need no model. But at 1,200 ms a supplier gathers for up to 80 ms, and that would be measured too.

On 60 maps that it was not fitted to, the highest figure of any edge was 0.91 to 1.47 times the least latency that the lab found. It was too low on 4, and safe and within 15% on 34.

## Where it stands

At `a933735`, on 16 seeds that no trial had used.

| | `f0c82e3` | now | target |
| --- | --- | --- | --- |
| `tight`: seeds in which every edge gets 99.9% | all at 350 ms; 4 of 16 at 290 | 8 at 270 ms, 13 at 285 | 15 at 270 |
| `tight` at 400 ms | 0 to 0.6; 2.20 | **2.5**; 1.71 | under 1; 1.65 |
| `tournament`, wire (60 s) | 1.22 | 1.21 | 1.19 |
| `one-path` at 230 ms | 2,560; none of 20 holds | 191; all hold | holds |
| `one-path`, wire at 400 and 700 ms | 1.85, 1.40 | 1.85, 1.33 | 1.80, 1.33 |
| 60 maps: least latency over the floor | 1.8, on 8 maps | median 1.55; 16 within 1.3 | 54 within 1.3 |

In the runs that we traced, `tight` misses at 270 ms in Africa while the European relay is dead, on keyframes, which take 33 ms to leave the source for four relays. `one-path` at 400 ms is one group of 128 symbols
with parity for a burst, and only longer or sliding groups would cost less. The maps' floor lets an edge draw from the source with the whole uplink to itself, which a region of edges cannot all do.

On real processes, `tight` at 400 ms ran three times on each commit in turn, on one virtual machine of 32 cores whose host often kept it waiting. `f0c82e3` missed 2, 560 and 50 frames at the worst edge,
with a wire of 2.21, 2.35 and 2.19. `f59977b` missed 7, 11 and 1, with 1.68, 1.75 and 1.68. So the bytes are confirmed, and the misses are too noisy to compare.

The rules that were tried, losers included, are in [one patch](trials/lines-and-latency.patch) on 739a5fc. The environment sets their constants.

## Shorter heads (`74f5218`)

Heads and seals took 7.9%. On paper, two bytes of any head are worth 0.17%, and the parity's mask 0.19% in all. The largest head was one that the account had counted as payload: the four
bytes of each transport packet, 2.1%, which nearly always follow from the packet before.

| change | gain by itself, calculated |
| --- | --- |
| A packet that goes on from the last travels without its header (`feed/shorthand.h`) | 2.0% |
| The two counters of a data head have 24 bits | 0.2% |
| A seal's zeros are left out | about 0.2% |
| together, simulated on `one-path` at 400 and 1,200 ms | 1.851 to 1.808; 1.251 to 1.221 |

[null-packets.md](null-packets.md) had refused this, since each frame would be hashed twice. It is hashed once now: the reader refuses every form but the one that the writer would choose, so a
signature on the plain bytes vouches for the symbols too. The seal is signed as it travels. The cost is one more copy of each frame at each node, which we did not measure.

The tag keeps its 16 bytes, and the link its counter. A link number of 16 bits would be ambiguous after a one-way outage of a fast feed. The lab's floor of the wire is for a feed that
is sent as it is, so it is now 2% above the true one. Orders, probes and clocks are no cheaper. Sending orders every 30 ms where no answer could be in time took `one-path` at 400 ms from 1.808 to
1.801, but two of 16 seeds missed frames against one, and it was not kept.

## The account of milliseconds

We traced the age of every frame at every node, and bisected 93 maps at `bf443e0`. The *detour* is the usual way through an edge's second-best relay, less the floor. Figures are medians, in ms.

| maps | how many | floor | detour | beyond that way | a keyframe on the narrowest uplink | over the floor |
| --- | --- | --- | --- | --- | --- | --- |
| within 1.3 times the floor | 32 | 200 | 9 | 19 | 24 | 1.17 |
| the detour alone is over 1.3 | 40 | 201 | **122** | 24 | 41 | 1.76 |
| the rest | 21 | 163 | 25 | **64** | 30 | 1.50 |

The largest row is the detour. When the relay beside the source dies, the floor lets each edge draw from the source with the whole uplink to itself. That uplink carries a few edges, so the others
go to a far relay and back. Only edges that serve each other could avoid that. Against the way through the second-best relay, the median map needs 1.09, and 80 of the 93 are within 1.3.

The next row is keyframes. A group was closed in the middle of a keyframe, and its parity for a burst, 70 to 130% of its size, went ahead of the keyframe's other symbols on every uplink.

## Keyframes and parity

Fifteen settings were drawn at random for each run, as before: 410 runs on 40 maps at 1.4 times their floor, 194 on `tight` cut to 19 edges and 50 s at 260 ms, 281 on `mixed` worlds, and 203 on five
scenarios of thin lines. Standard errors are 5, 9, 3 and 8. All are in [one patch](trials/keyframes-and-parity.patch) on `74f5218`.

| change | maps | `tight` | `mixed` | thin lines | kept |
| --- | --- | --- | --- | --- | --- |
| **Rows that only a burst needs wait until no symbol does** | **-44** | **-77** | +6 | -1 | yes |
| The rows that do not wait are for a risk of 3%, not 0.1% | -13 | -4 | -10 | +8 | 5% |
| A relay's holes are guarded after 20 ms, not 40 | -19 | +1 | 0 | -1 | yes |
| The same after 5 ms | -8 | +25 | +10 | +4 | |
| A second backup always flows where the first does | -7 | -45 | +5 | -2 | where the main supplier or the first backup is short of slack |
| Groups gather for 6 ms, not 15 | +4 | +3 | -3 | -35 | no: `all-relays` missed more with 8 |
| Twice the pace | +9 | +2 | -10 | +10 | |
| An uplink is shared by how little slack each child has | 0 | +8 | +2 | +10 | |
| The source starts a keyframe at another place for each relay | +12 | +4 | -2 | -11 | |
| The newest group's waiting rows go first | +2 | +3 | -7 | -10 | |
| No limit on the parity that a link has earned | +11 | -12 | +3 | +21 | |
| No lighter parity on a link that is behind | +3 | +3 | -9 | +23 | |
| A relay waits 0.5 ms for more to send, not 2 | +2 | -14 | 0 | +2 | |

So pacing by the line gains nothing: the shared uplinks are the limit, and what counts is the order within them. On ten maps, letting members' waiting rows go ahead of guests, and giving relays ten
shares of the source and not three, changed nothing either.

We guessed twice wrong about when those rows may wait. *Always* made `all-relays` keep 9 seeds of 20, against 17: there the waiting symbols have a second to spare. *Wherever there is no round
of repair* (`bf443e0`) cost `one-path` at 400 ms 9.5 per million over 64 seeds, against none, when a burst met a keyframe. They now wait only with under 100 ms of slack (`f2b3c4f`).

## Two far relays, built (`d79566d`) and removed (`97c7956`)

Each of two far relays sent half of the symbols and half of the parity for all, about 75% of a feed, with the near relay on request.

| `tight` at 400 ms, 12 seeds | missed per million | wire |
| --- | --- | --- |
| one far relay | 0.4 | 1.672 |
| two | 0.2 | **1.636** |

That met the target, and the trial above showed no harm. But bisecting the maps found it in three of the six worst surprises, which we traced:

- On map 24 at 310 ms an edge lost 16 frames in a row when its near relay died. Probably a burst met groups that the two relays had closed at different times, so that neither's rows were enough.
- On map 63 one of the two died, and the near relay, asked at its last chance, did not bring that half in time. Six frames were lost.
- On map 74 the main supplier halved its flow before the other's had begun, and four were lost.

The model had taken both relays to close the same groups at the same moment. Frames come first, so one far relay sends.

## A wide line lost its backups (`6895580`)

After a dark spell the main supplier has its whole rate kept free for a round. On a line with no known limit that rate was the number that stands for no limit, so nothing was left, and every backup
was dropped. A relay that trickles comes back from the dark again and again. It now keeps no more than the fastest pace.

## `lowest_latency_ms`, again (`a4934cc`)

The figure summed the worst jitter of each hop and the largest frame, and knew nothing of a relay's own uplink, which at a low latency carries flows to most edges. It now takes the usual way, plus the
worst jitter of one hop or the keyframe, whichever is longer. The source counts as a way if it has room for every edge.

| | too low | safe and within 15% | median; highest |
| --- | --- | --- | --- |
| the old figure, on the 93 maps | 5; 0.80 at worst | 29 | 1.19; 1.55 |
| **the new one, on 48 fresh maps** | **0** | 14 | 1.21; 1.62 |

On the maps that it was fitted to, the formula is still 5% low on map 46, where a burst met a death, and low on map 24, whose cause is removed. Smaller factors put 50 to 60 of those maps within 15%, and
four to seven too low. We chose the safe side. The truth is itself uncertain, since four frames at one death decide it: map 55 holds at 200 ms and fails at 217.

## Where it stands now

Seeds from 9101, which no trial had used, just before `f2b3c4f`. Two of 50 maps and two runs of `tournament` were cut off for time.

| | before | now | target |
| --- | --- | --- | --- |
| `tight` at 270 ms: seeds that hold 99.9% | 4 of 16 | 10 of 16 | 15 |
| `tight` at 400 ms | 2.5; 1.71 | 2.2; 1.673. At `6895580`, on 9 of those seeds: **0**; 1.692, where they had 1.5; 1.695 | under 1; 1.65 |
| `tournament`, wire | 1.216 | **1.188** | 1.19 |
| `one-path` at 230 ms | holds | 16 of 16 hold | holds |
| `one-path`, wire at 400 and 700 ms | 1.851, 1.33 | 1.808, **1.299** | 1.80, 1.33 |
| maps: least latency over the floor | median 1.52 | 1.37 on 48 fresh maps, 17 within 1.3; 1.48 on the 93 | nine in ten within 1.3 |
| 288 `mixed` worlds: kept; missed per million | 262; 511 | 263; 553 | |

The three runs of `tight` at 400 ms that we traced each lost two frames as an edge moved from a dead relay to a far one.
