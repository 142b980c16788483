# Clocks on busy lines

Figures are simulated unless they say otherwise.

## The problem

With one TCP download on an edge's line, `f25bca8` put sites up to 187 ms apart (`shared-lines`, seed 1), and said
nothing. It booked every lasting change of a round trip as a change of route, and those corrections added up; and it
took a 300 ms queue for a jump of the oscillator. Three earlier cures for an edge's own catch-up queue had each added a case.

## Options

All three keep the least round trip of each path, judge exchanges in batches, and feed one Kalman filter. They are in
`5948279` (`kDesign` in `peer_clock.cpp`), and differ in what they do with a batch that met a queue.

"Download" is `found/sawtooth-9.7`'s world at 0.2 Mbps for 600 s, with its faults replaced by one CUBIC download through
a 4 Mbps line with a 200 ms queue, and that edge's oscillator changing to +50 ppm at 60 s. Cells are median / worst of seeds 1 to 6.

| | download: worst skew, ms | frames missed | `sawtooth-9.7`: worst skew, ms | frames missed |
| --- | --- | --- | --- | --- |
| weigh its midpoint by its own uncertainty, half of the excess | 78 / 82 | 0 | 20.6 / 21.6 | 0 |
| drop it, and go by the oscillator | 0.9 / 1.4 | 31,937 / 32,724 | 0.8 / 1.2 | 10,427 / 11,122 |
| **floors: use the direction that is clear** | 1.5 / 2.3 | 0 | 0.8 / 0.9 | 0 |

A filter takes errors to be independent, and a queue's are not: a thousand batches that are each 80 ms wrong, and say so,
still convince it. Dropping them is safe, but soon leaves the edge unsure, and dark. It gave up after about a minute here,
because the download began before the rate was well known. Only the floors (`be5b4bd`) have something true to measure by.

| floors, against `f25bca8` | before | after |
| --- | --- | --- |
| `shared-lines`, real processes, 40 s, three runs: skew p99, ms (before is `f7c1031`; 32 EPYC cores) | 9.9 to 15.0 | 1.9 to 2.0 |
| the same: worst frame, ms | 10.1 to 15.2 | 2.3, 4.3 and 7.8, the last in a run with a late waking |
| `shared-lines`, seeds 1 to 9: skew p99, median / worst, ms | 55 on seed 1 | 1.7 / 2.6 |
| the same: worst frame, ms | 187 on seed 1 | 2.0 / 8.2 |
| three hours of a download and an upload on two edges, 2 ppm of wander: worst frame, and trend, ms | not run | 1.1, and 0.2 |
| `firewalled` at 0.2 Mbps, 8 seeds: steady skew, ms | 7.6 / 10.2 | 7.5 / 10.3 |
| `tournament` at 0.3 Mbps, 12 seeds: steady skew, ms; all playing after, s | 1.27 / 1.58; 4.1 / 4.7 | 1.15 / 1.95; 4.2 / 4.5 |
| `lopsided` at 0.2 Mbps, 12 seeds: the same | 1.19 / 1.54; 4.5 / 5.0 | 1.26 / 1.92; 4.1 / 4.9 |
| `clocks` at 0.2 Mbps, 8 seeds: the same | 2.55 / 3.55; 4.4 / 4.6 | 2.69 / 4.00; 4.0 / 4.7 |

The worst seeds of the last three are 0.4 ms worse, and we have not found why. The 8.2 ms came in a run in which an edge lost two frames to a relay's death.

## Decisions within it

- **A fall in the round trip** is a queue that has drained, or a shorter route. After 20 s of calm it is taken for a route,
  and the line stays; otherwise the line moves to the new middle. A queue that is calm from a node's start is misjudged.
- **Which direction is clear after a restart** cannot be read from one exchange. This was the first rule; [clock-bracket.md](clock-bracket.md) has the present one. The node goes by its mapping if it has one, then
  by what its peer remembers, then by which direction's delay wanders. The last needs 0.75 s, or 11 s if both were full. At 3 s,
  2 of 80 restarts behind real queues took 3.5 s to play; now the slowest takes 1.8 s. Two queues that both begin while an edge is down,
  one of them at rest, can still fool it.
- **Heavy jitter gets more probes.** With eight to a batch, 7 of 120 `mixed` worlds had edges that unlocked or locked very late. With up to 32, and no limit on a fresh link's noise, none unlocked.
- **After 20 s without a check an edge stops playing, but keeps its vote**, so a restarted source can still take the time from it.
- **Peers follow from the names** (`29f59be`). That removed the source's lists, at the price that an unreachable peer is no longer replaced.

## What went wrong

- We let one surprising batch after another bend the rate. It bent 62 times in 50 s in a calm cluster, until the test allowed for the rate's own doubt.
- A prior of 60 ppm on a link's rate pulled all of a node's young links towards zero together, and trusted clocks were dropped as drifting.
- The batch in which a queue began counted as jitter, which widened every tolerance, and a line full both ways locked 72 ms wrong.
- Limiting each node's weight freed 30,000 map entries at once, and held a source of 1,000 nodes up for as much as 42 ms. In an arena it is under 3 ms.
- A search's first burst of probes outnumbered the later ones, so one quiet second passed for twelve.
- A new path was trusted if its line had been clear at any time since its last exchange. We think that is what put `mixed` 55 out by 80 ms; it could not be replayed after other changes.

## One node's word

One edge could move another region by 5 s, by echoing a false correction. A node's echo now counts only for itself. Links were
guarded by a least round trip between regions, which a liar escapes by naming a region of its own. Instead no node may supply
more than a third of the weight that holds a node, or a fifth for a region; at a third, a liar moved regions 3.5 ms apart.
A false trusted date moved a region by 30 ms in a test, by claiming to be next to the source, so a date is now judged by the distance of its region's other nodes.
A region with no trusted clock can still be moved within that distance's limit. Only a list of trusted hosts, signed by the operator, would stop that.

## Lateness counts towards skew

`mixed` 2741 and 3165 broke the gate by one frame each, at 16.8 and 18.0 ms. Their edges could measure only the
source, and stood 12.4 ms apart. After an outage one frame arrived 6 ms late, inside its window, and was played.
The window is now what half of the gate leaves after one standard deviation of the clock's error, and at least
2 ms (`03e12e2`). The two worlds give 12.7 and 13.3 ms. Narrowing it for every edge would have cost frames on
hosts that wake late, where the clock is good. One link of 380 ms that is 5% uneven is still wrong by 9.5 ms, and
no rule helps that.

## A machine that stops with its clock

Such an edge plays late by the length of the stop until it finds out. Only the network can tell it, and the next
deadline may come before any packet, so the window cannot be closed. It was wider than the manual said, because
an exchange that spans the stop is thrown away. A probe that arrives before it was sent now counts at once
(`6a84df4`). Time to unlock in ms, median / worst of 15 seeds of the clock's test cluster:

| | before | after |
| --- | --- | --- |
| stopped for 2 s | 270 / 368 | 65 / 164 |
| stopped for 300 ms | 319 / 508 | 75 / 135 |
| stopped for 30 ms | 184 / 369 | 181 / 369 |
| jumped forward by 500 ms | 207 / 266 | 79 / 94 |

Holding playout whenever the date and the oscillator part would be quicker for a suspend, but then setting the
date would cost frames. We did not build it.

The opposite mistake was left too. When a route gets shorter one way, the old line stands in for a second, and
against it a keyframe's queue in the other direction has a jump's signature on all links at once. That unlocked
an edge for 11 frames in `mixed` 2145. Exchanges during a change are now compared with each other.

## Restarts in random worlds

Of `mixed` worlds 1 to 400, three put an edge or the source 15 to 30 ms out (202, 228, 284), and a fourth (97) did after a change of dice.
We first suspected a recent change, but each was a restarted node that locked on too little.

| cause | rule |
| --- | --- |
| With 20 ms of jitter a path was "found" after four exchanges, however wide its doubt | It is not found while it could be over 6 ms out |
| The parent's path alone guessed the clear direction, and the parent's own line was full the other way | A guess needs a second path to agree, both for a lock and for a solution |
| Once wrongly locked, a node refused every path that disagreed | A mapping that puts packets below a floor is ignored |
| Edge and relay had both restarted, so their path was measured afresh, behind an upload | Two remembered paths that meet a queue withdraw the trust in new ones |

Each world was printed and run with other seeds. Cells count runs.

| | before | after |
| --- | --- | --- |
| world 284, 60 seeds: early, late or over the gate | 14 | 3 |
| world 202: the same | 1 of 60 | 0 of 30 |
| world 202: over 2 s to play again | 0 of 60 | 0 of 30 |

Limiting the sum of noise and half the queue to 4 ms made 20 of those 60 restarts slow. The floors already bound the error by half the queue, so
the noise need not be added. And a relay learnt the doubted path's error as unevenness, and handed it back as a memory; it no longer learns from a peer that may be queued.

What is left in 284 is an edge with an upload on one side, its own catch-up on the other, and 13 ms of jitter. All of its paths share those queues, so
they agree on a wrong guess, or one dip of the upload passes for a clear line. [clock-bracket.md](clock-bracket.md) takes it from there.
