# Breaches on a machine that stalls

## The problem

On a machine that stalls, `scenarios/package.toml` [reports](where-the-time-goes.md#one-run-with-name_reused) `name_reused`, `out_of_order`, `two_leaders`, `false_gap`, `unlogged` and `late`.
Nobody knew whether the product or the lab was wrong. An independent check made all six come again, and judged them without the lab's checker.

**In eight runs no edge gave a wrong, repeated or misordered frame, and no name had two frames.** The first two verdicts were the lab's mistakes. `late` and `two_leaders` were true.
The check also found gaps of the wrong size, and a duel of the sources that darkened every edge.

## How it was judged

[The trial](trials/nodes-trace-themselves.patch) has a package cut down to 12 feeds, two sources, four relays and four edges. It runs for 35 s on four cores, and the busiest relay and the leader die.
Another process took cores away at real-time priority. The program was `d69669fe`, with these additions:

- Each encoder keeps what it sent, and each edge records each feed to a file beside its UDP output.
- Each node writes to a file of its own: every log line as it is made, and the name, SHA-256 and capture time of each frame that it signs or plays.
- `trial/judge.py` compares those files. It noticed a flipped bit, a repeated stretch and a changed number that were put into a copy of one run.
- A second checker in the lab gets all that the first gets, but has each log line at the time at which its node made it.

| seed | cores stopped | mean stop and pause, ms | `playing` was read late by up to, s | `name_reused` | `out_of_order` | `false_gap` | `unlogged` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | all together | 60, 500 | 2.0 | 67 / 0 | 8 / 0 | 1,253 / 0 | 358 / 0 |
| 5 | each by itself | 150, 600 | 1.0 | 23 / 1 | 11 / 3 | 1,503 / 271 | 254 / 67 |
| 6 | all together | 300, 1,500 | 0.5 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 7 | two | 1,500, 1,500 | 2.1 | 35 / 0 | 9 / 0 | 292 / 0 | 99 / 0 |
| 8 | each by itself | 500, 2,500 | 1.2 | 2 / 1 | 9 / 2 | 211 / 126 | 25 / 11 |
| 9 | each by itself | 150, 600 | 1.0 | 7 / 15 | 4 / 4 | 637 / 643 | 131 / 122 |
| 10 | three | 800, 1,200 | 1.5 | 76 / 0 | 7 / 0 | 378 / 0 | 78 / 0 |
| 11 | each by itself | 500, 2,500 | 1.6 | 230 / 380 | 34 / 15 | 2,419 / 886 | 260 / 122 |

The last four columns give the lab's count, and then the second checker's. Other tests shared the cores during seed 4. The sources shed feeds in every run but seed 6.

## What the nodes did

| question | frames | wrong |
| --- | --- | --- |
| Is each frame in an edge's file one that was sent, and later than the one before? | 354,820 | none. Two files ended in part of a frame, where the lab killed the edge |
| Did the UDP output have the frames that the edge says it played, by size and order? | 328,133 | none |
| Do epochs, numbers and pictures only rise at an edge? | the same, with 318 changes of epoch | none |
| Has each name one SHA-256, at both sources and all edges? | all that were signed or played | none |
| If both sources signed a picture, are its capture times within 16.7 ms? | 8,648 | none |
| Does a gap name a frame that was played, or a number twice? | all gaps | none |
| Do the gaps count the pictures that were skipped? | at 7,941 skips | [31 skips](#gaps-of-the-wrong-size), all at a change of epoch |

The files have more frames than UDP because a recording takes late ones.

**`name_reused` and `out_of_order` were false,** all 440 and 82. The lab sees no number in a frame. It ties a `playing` line to the output that is nearest in time, within 300 ms, and counts on from there.
One wrong tie gives those two, and then a `false_gap` or an `unlogged` at each later skip of that epoch. An `out_of_order` that says "came after frame" goes by the bytes alone, and there was none.

**A wrong guess: that the node's own stamp would mend the lab.** It cleared all three runs with such verdicts in which cores stopped together, and none of the four in which each stopped by itself.
By the code, a backup thread can write a frame long before the node's thread logs it. The lab would need the time of the write in the line, or the number in the output. It is not mended.

**`late` was true,** 18 times. Five frames ended 41 to 253 ms late, and the edge logged `late` for each. One that was traced left at the end of a stall of 110 ms, so that stall must have begun after the edge had looked at the clock.
The other 13 were one burst, which left about 8.7 ms late with no line. By true time, 22 more frames were 8.0 to 9.8 ms late, which the lab forgives as an error of the edge's clock.

**`two_leaders` was true,** in four feeds of seed 4, for 1.5 to 1.6 s by the sources' own stamps. The leader signed nothing for 1.8 s, and the standby took over. The leader then woke, and signed its backlog for half a second before it heard of that.
Those were the same pictures at the same times, under its own epoch.

This does not show what happened in the earlier runs of 48 feeds, which kept no logs. Nor did it try two encoders, legs or splits.

## Gaps of the wrong size

An overloaded source that sheds a feed gets none of its input. If the lead changes meanwhile, neither source has counted those pictures.

| skips | what was traced | pictures skipped | in the gaps |
| --- | --- | --- | --- |
| 27 too short, in seeds 7, 10 and 11 | Two were traced. Both sources had shed the feed, so the leader's last beacon said that it had no input. The standby went on from the next number | 377 to 1,280 | 12 to 220 |
| 4 too long, of one takeover in seed 8 | The standby had no input, and left numbers for the 7 s since the leader's death. It left 205 too many, perhaps by a frame rate that was measured in a burst | 378 to 477 | 422 to 682 |

The edges logged no `hole` there. In those that were traced, they logged `stall` and `resume` around the time. The report of one short gap has the time as missed or unrecorded, with no frames, so `frames_missed` is too low. The lab excuses a short gap at a change of epoch if no edge played those pictures. Neither is mended.

## Two suspicions about `yield`

Both came [from reading](source-states.md). The trial's `rivals_test.cpp` runs whole nodes in virtual time, with splits, `slate on` and `off`, lost inputs and `take-lease` at random. It ran 250 such worlds, and 240 that aim at the two.

**`is_rival_better_` can be stale, and that did no harm.** It was so in 12 worlds. It only makes a leader wait for input, and a slate that is up counts as input.
With the flag forced on at every `yield`, in 180 worlds, no leader waited.

**No leader published into its rival's stream.** Sources deferred in 71 worlds, but never at a `yield` that kept the lead. No leader was in another's epoch as it came to publish. Nothing in the code forbids it, so this is not a proof.

## The duel

One of those worlds ended with every edge dark. The sources took the lead from each other every 4 ms, without end.

1. A split fences the leader, and its input fails shortly before the heal.
2. At the heal it borrows the standby's input, or shows its slate. Its beacons say that it has input, and that it is fenced.
3. The standby learns that the leader has lost its input, and takes over. Its first beacon says that it awaits the lease.
4. `Succession::is_beaten` takes that for the smaller side of a split, and the leader moves above it. The standby follows, and is at step 3 again.

That clause of `is_beaten` came with `59c03bc8`, after 0.4.0.

**A wrong guess: that the leader outranked the standby by its slate.** The first world had `slate on`, so the first mend, `ea1c299b`, kept the standby from taking over under a held slate.
A count of epochs in the random worlds then showed duels with no command, and a probe showed that they went through `outbid`.

| mend | duels, of 135 aimed worlds | dark at the end |
| --- | --- | --- |
| none | 35 | 9 |
| no takeover under a held slate | 24 | 4 |
| the clause is removed | 0 | 0 |
| **no takeover for a lost input while the leader is fenced** | 0 | 0 |

A duel is over 40 epochs at one source. To exempt only a leader with its slate up left one world dark of the 95 that were tried.
The last mend was chosen because it leaves the end of every other split as it was. To remove the clause brings the match back about a second sooner in many worlds, and once 5 s, but would need a sweep of splits.
`FencedLeader` in `lab/takeovers` has 12 timings, of which 8 fail without the mend. The standby's other two reasons to take over at once, a contradiction and a lack of pictures, have no such guard, and were not tried.
