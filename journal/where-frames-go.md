# Where the missed frames go

This follows [measured-lines.md](measured-lines.md). All figures are simulated. The trials are in [one patch](trials/where-frames-go.patch) on `7a55ca0`,
where the environment sets their constants.

## The account

In the 4,000 `mixed` worlds of [the sweep](sweep-of-f59977b.md), 8 worlds held 65% of the missed frames, and 174 of the 296 broken worlds missed 20 frames or fewer.
So the two targets, frames and worlds, have different causes. We replayed at `7a55ca0` the 130 worst `mixed` worlds and a quarter of the other broken ones, and a fifth of the broken
`takeover` worlds. Each run of misses was sorted by its logged cause, the edge's line and the faults of the last three seconds. A world can be in several rows.

| where | `mixed`: frames (worlds, of 129 that missed again) | `takeover` (of 72) |
| --- | --- | --- |
| the clock was not locked | 14,884 (3) | 0 |
| a wide line, after a source's fault | 5,946 (9) | 5,428 (38) |
| a wide line, otherwise | 4,312 (42) | 333 (8) |
| a line of 2 to 6 feeds with TCP on it | 9,312 (164) | 3,268 (75) |
| such a line without | 1,738 (46) | 885 (41) |
| mostly past any courier's help, by `Reach` | 0 | 0 |

`Reach` knows no queue, so it does not say whether a thin line could have carried the frames. For that we made 1,700 small worlds by the same rules, each with two edges on lines of 2 to 4 feeds:

| jitter | worlds | broken | frames missed |
| --- | --- | --- | --- |
| up to 5 ms | 1,096 | 6% | 655 |
| 5 to 15 ms | 233 | 13% | 513 |
| over 15 ms, and a queue of over 70 ms | 126 | 48% | 2,123 |
| over 15 ms, and a shorter queue | 245 | 38% | 4,233 |

Jitter that keeps order lets packets out in clumps, and a short queue drops 30 to 45% of them at the feed's own rate. With a round of over 500 ms there is then one repair.

## Two traps, which were most of the frames on wide lines

Both were a limit that, once wrong, kept away the evidence that would have corrected it.

**An edge gauged a wide line at half a feed** (`mixed --slates` 900090, 900316, 900373, 900035). A slate has few pairs of packets, jitter parts half of them, and the gauge took the fourth closest of
as few as eight. At 0.5 Mbps the supplier then sent one packet at a time, so no pair ever came again. We had blamed these worlds on downloads; most had none. The gauge now takes the closest
of a few pairs, and a supplier that is asked for less than the feed sends in pairs. Frames missed in those four worlds: 2,613 before, 527 with the first change alone, 6 with the second alone.
Sending in pairs on *every* limited line cost `restart-behind-download` +45 (the unit is below), since a full queue drops the second of a pair.

**A server found its own line a third as wide as it was** (`mixed` 902459, 903552). After a pause its children's reports were still rising when the queue and the loss showed. The limit then grew 10% in ten
seconds, and the subscribers that did not fit had nowhere else to go.

| rule | `relays-squeezed`, 18 s, 3 seeds: frames missed | 902459 | 903552 |
| --- | --- | --- | --- |
| before | 451 | 5,733 | 329 |
| never below what the subscribers need | 2,683 | | |
| never below what is received now | 1,713 | | |
| from what was sent, less the loss | 5,227 | | |
| **no limit from reports that are still rising** | 437 | 8 | 1 |

A true narrowing needs the hard, early cut. So that stays, and a limit that leaves subscribers short is also tried again within three seconds.

## Rules, one by one

As before, each run drew a random setting of many switches, and least squares gave each one's effect within each world. The unit is 100 × ln(1 + frames missed), so -10 is a tenth fewer.
Three rounds took 16,900, 3,000 and 13,800 runs, on the 247 small worlds that had broken, 150 with a takeover, and the named scenarios. The standard error is 2 to 4 in the small worlds, and 4 to 10 in a scenario.

| kept | small worlds | with a takeover | elsewhere |
| --- | --- | --- | --- |
| Backups below a silent main supplier get two tries. The source had stood idle for 300 ms while dead relays were asked | 0 | | `all-relays` -31 |
| A child that is heard again is sent at once what there is no time to ask for, if its line has three feeds | +4 | | `source-dropout` -15 |
| A supplier lags with 100 ms of holes, not 150 | -3 | -10 | `download-begins` +13 |
| A link is behind at 25 ms of backlog, not 60 | -7 | -3 | |
| One backup on a line of under 2.7 feeds (tried on every line) | -2, 0 | -1 | `download-begins` -21, -22 |
| A crowded line is pushed 1.6 times its rate, not 3 | 0, +4 | 0 | `line-12-blip-small` -16; no push, `crowded-death` +27 |
| An edge skips all that it holds from another stream, not only 600 ms of it (tried in a wider form) | +1 | -8 | |

| deleted | small worlds | with a takeover | elsewhere |
| --- | --- | --- | --- |
| The supplier's own skipping on a link that does not pull clear. **This was a mistake, and is undone: see [Two collapses](#two-collapses)** | +5, +1 | -8 | `mixed` -10 |
| Aiming further off once the picture is spoiled (restored with it) | +2, 0 | +3 | |
| A rising queue as a sign of a full line | -4, -1 | +1 | |
| Blaming line or path by the probes' queues | +1, -3 | +1 | |
| Holding a limit for 2.5 s after a queue | +1, 0 | +3 | |
| Keeping silent backups on the ladder | -4, -2 | -2 | |
| Resending to a child that is not heard | -2, +3 | +1 | 60 dropouts of 640 ms at 380 ms: 10 frames against 9. Of 450 ms at a latency of 800 ms, 32: 16 against 13 |

| still earns its place | without it |
| --- | --- |
| Parity that also covers older symbols; counting on parity that is on its way | +13 each; `mixed` +32 each |
| The firm reserve on a crowded line | `crowded-death` +156 |
| The main supplier has the line after a dropout | `thin-dropout` +61 |
| The lead after a break | `restart-behind-download` +87. At half the slack, not two thirds, it misses 1,283 frames in 50 seeds against 723 |
| Leaving a supplier behind a queue; asking a backup that outruns it | `bloated-relay` +180, +82 |

Quick growth of a limit, the cost of a thin path and staying put on a full line showed nothing either. They stay, since these worlds hold no policer that goes away, and do not count moves.

## What failed

| idea | small worlds | why, as far as we saw |
| --- | --- | --- |
| Parity in whatever time the line has idle, behind all data | +20; early parity too, +33 | it lengthens the clumps and the queue that lose the data |
| Offering a line its rate divided by what gets through | +7; `download-begins` +41 to +144 | TCP does not yield within a frame's life |
| Backups send rows over what is lacking, not copies, so that two suppliers never send the same | +9 over 8 symbols, +17 over 32 | a lost row holds up those after it, at the deadline |
| Half of the feed from each of two relays in heavy jitter, for smaller clumps | +101 | a rough build: with two carriers nothing counts as lagging. It does not settle the idea |
| **An exact budget**: a backup takes all that it is given from the rungs below | -4, +7, 0 | |
| Every limit over 1.3 feeds binds the whole line | -4, +2; takeover +14; `bloated-relay` +199 | |
| A limit binds the line when two paths are lossy; smoothing what was delivered; 85% of the gauge | +4, +8, +15 | |
| Backups on a narrow line wait for the main supplier's repairs | +12; `download-begins` -43, `crowded-death` +60 | |
| Counting the present queue into what is useless | -3; takeover +1 | |
| The newest epoch first | +2; takeover -8 | it can starve the older epoch's last frames, which are due sooner. `crowded-takeover` lost one in 48 seeds |
| Parity gets 40% of the headroom, not 60% | -2, -7, -9; takeover 0 | a small gain that we did not check at low latencies |
| No firm reserve beside a second line | `two-lines` wire 1.41, as before | |

## Wrong guesses

- **That the budget's leaks were the fault.** Traces show backups sending at full pace into a line whose limit binds only the main path, and up to half of what arrives is a duplicate. Five ways
  to close the leaks gained nothing. In these worlds rounds are scarcer than bytes, and a second path's copy is an independent try. So we did not build one budget with a shared queue of deadlines, nor one function for when a backlog is whole.
- **That `mixed` 900041 showed a fault in opening a second line.** The simulator gives a host's first line a private address and its second a public one, and an edge rightly does not try a private address that a public peer claims.
- **That an edge behind an upload restarted late because of these changes.** `AnEdgeIsBackInTimeBehindAnUpload` fell to 37 of 40. In the trial build 1 or 2 restarts of 160 were late with or without them, and 5 on
  the merged tree; we did not find why. A late one had mostly heard a far relay first. The lead after a break now gives up less where the order has waited in an upload's queue (`a16c1d3`), and the test passes unchanged.

## Where it stands

The changes are `769421a` to `a16c1d3`. *Before* is `5ffc316`, and *after* is that with the four commits, on the same fresh seeds. These samples are small: one world decides each total.

| worlds | kept every promise: before, after | frames missed: before, after |
| --- | --- | --- |
| `mixed`, 98 | 90, 92 | 339, 371 |
| `takeover`, 120 | 106, **102** | 572, **1,130** |
| `mixed --slates`, 100 | 86, 94 | 2,576, **21,065**; without seed 920064, 2,513 and 315 |

| seeds that keep every promise | at `f59977b` | after |
| --- | --- | --- |
| `download-begins` | 57 of 100 | 73 of 100 |
| `crowded-death` | 70 of 100; 974 per million | 45 of 50; 513 |
| `source-dropout` | 72 of 100 | 86 of 100 |
| `all-relays`, cut to 16 s | 66 of 80, at full length | 42 of 50. Cut to 14 s, `5ffc316` keeps 21 of 30 |
| `thin-jitter` | 96 of 100 | 91 of 100; `5ffc316` keeps 92 |
| `thin-dropout`; `line-12-blip-small`; `sick-relay-keeps-seat` | 90 of 90; 89 of 90; 90 of 90 | 100 of 100; 48 of 50; 49 of 50 |
| `restart-behind-download` | 3 of 90 | 3 of 100 |
| a far edge's change of address: broken of 120 | 5, at `a933735` | 5 |
| `relays-squeezed`, per million | 2,588 | 2,080, in 2 seeds |

## Two collapses

A later sweep had `takeover` at 1,450 missed frames per million, against 518 at `7a55ca0`. A few worlds held most of that, in which the whole set collapsed and stayed so.
We guessed at the uplink's gauge, and were wrong: these sources' lines were as wide as stated. There were two causes, both new.

**A new leader filled its line with word of old epochs.** Since `1e4111f` a server showed its earlier streams to any node whose probe named no frame, taking it for one that joins.
But a probe names only frames of the newest epoch, so after a takeover every hungry node looked like that, and hungry nodes probe most. Counting a source's bytes by type of message
in `takeover` 703667 showed 14 to 22 Mbps of these on a line of 7.5, and no feed at all. The other source then took over, and did the same: 22 epochs in 45 s. A probe now says whether its sender is joining,
which is for one second and costs a byte. `restart-after-takeover-10s`, which the showing is for, still keeps 12 of 12 seeds.

**Links stayed at the deadline after a break.** The supplier's own skipping had been deleted as earning nothing. The unit of that trial, a logarithm, hides a rare loss of thousands of frames, and
its 150 worlds with a takeover may have held no such case. The rule is back for links that are not thin, with its test. We measured its two parts only together. Restoring it for thin links too gave the same totals within 2%.

| frames missed | before | only those that join are told | and the supplier skips |
| --- | --- | --- | --- |
| `takeover` 703667 (935 at `7a55ca0`) | 38,722 | 2,767 | 999 |
| 701747 (74) | 36,139 | 7,444 | 273 |
| 701233 (1,755) | 8,000 | 1,408 | 1,054 |
| 700158 (2,134) | 2,024 | 1,187 | 1,235 |
| 702389 (0) | 1,750 | 0 | 0 |
| 701024 (908) | 1,406 | 1,511 | 897 |
| the world of 703667 with seeds 1 to 8 | 73,059 | 37,713 | 8,117 |
| that of 701747 | 164,429 | 99,096 | 1,072 |
| that of 701233 | 43,414 | 43,420 | **31,456** |
| `takeover` 710000 to 710099; 90 keep every promise in each, and one world is most of the change | 2,214 | 1,093 | 495 |
| `mixed` 710000 to 710059 (worlds that keep every promise) | 170 (56) | | 180 (**54**) |
| `download-begins`; `crowded-death`, 16 seeds each | 21; 16 | | 22; 17 |

Neither change mends the world of 701233, which loses about 7,600 frames in three seeds of eight. We did not look into why. Nor are they shown to mend the `mixed` collapses: the sweep's 702960, 701688 and
920064 did not collapse in the build that is *before* here, since any change of timing draws a world's luck afresh. With seeds 1 to 8 the world of 920064 missed 546 frames before, and 1,537 with the first change, 1,462 of them in one seed.

## What is left

- **A source can collapse and stay so.** In `mixed --slates` 920064 its line carries 7 Mbps, where 20 are stated. After a break, edges move to it, its relays lose a quarter to a half of their packets, and more edges come.
  It offers the line 1.6 times its rate to the end. Over 12 seeds of that world, `5ffc316` missed over 1,000 frames in 3 (13,474 in all), and the new rules in 1 (20,789 in all). `mixed` 902216 is like it.
  We did not find out why the server's gauge lets this pass.
- **`restart-behind-download`** needs its first order a round trip sooner. It leaves 1.27 s after the restart, behind a handshake and a probe of 420 ms a round, and the frames that are owed then get one try through 40% loss.
- **`two-lines`** has a wire of 1.33 in its first 30 s, and 1.42 over all 120. Packets that are lost, as into dead lines, go from 0.05 to 0.11 of it.
