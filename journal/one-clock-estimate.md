# One estimate for the clock

Figures are simulated unless they say otherwise. *Before* is `f0c82e3`. Other parts of the protocol changed between the runs below, so
only large differences are the clock's.

## The problem

`Steering` had four states, and solutions, votes and the bracket could each lock it, whatever the error. Edges played 25 ms apart while
stating errors of 21 and 27 ms. A route had to last 20 s to count, so a line whose delay steps every 15 s was taken for a queue.

## What was built (`2b482ce`)

`Estimate` holds one mapping and its error. A measurement is taken if it is surer or proves the mapping wrong, and the node is locked
from 6 ms of error until 8. Votes need no rule for dissent: their error is the median of each vote's own error plus its distance from
the middle, so two that disagree give a large one.

| choice | other ways | why |
| --- | --- | --- |
| Each path keeps its own filter | One filter for the node, fed by raw bounds, with no rates in the solve | Not built. A change of the mesh would pass for a change of rate, and trusted clocks are judged by their rates |
| A batch that is calm both ways is a route at once. If it rose evenly it still gives the time; if not, the oscillator gives its floors | A shorter wait than 20 s | Not built: a batch is 4 s, so no wait leaves a batch to measure by in a step of 15 s |
| A solution that could lock always moves the clock, by less if it is less sure | Only if within 2 ms of the clock's own error (`2b482ce`) | The founding source then never took one, so its paths were never calibrated. After a reboot it was 11 ms off (`mixed` 997) |
| The limit on one node's weight goes by round trips alone | By the links' full doubt, as before | A link known to be poor held a good one down to its own weight |
| Near and far paths that disagree: the middle | The near ones win, as before | In the test cluster a 50 ms detour on the near paths stays inside the gate. With three far paths it raised false alarms in `lopsided`, and moved edges by up to 11 ms, so it takes seven |
| `Solver::is_ready` stays | Errors alone | No error can show that a trusted clock has not reported yet |

## Heavy jitter

What counts against the lock was the hard part. `found/cold-start-skew` has 30 ms of jitter and two paths an edge.

| rule | seeds | over the gate | all playing, median, s |
| --- | --- | --- | --- |
| Doubt is the busier direction's wait, over the square of the packets near each floor | 12 | 1 | some never |
| Doubt from the jitter, more on the feed's path | 64 | 0 | 18; some never |
| and it fades into unevenness over 128 exchanges (`621e8ef`) | 64 | 1 | 9.4 |
| the same a quarter of an hour later, with other traffic at the start | 200 | 39 | 10.0 |
| Quick probes three jitters apart; hidden floors count for 256 exchanges | 12 | 0 | 24 |
| **The same for 128** (`0f11d0e`) | 40 | 1, at 17.4 ms | 16 |

The first row also took an edge's own catch-up queue for a hidden floor, and then trusted the wrong paths. The 39 showed the real fault:
a path measured 60 to 77 ms of jitter where there were 30. Paths keep order, so a hundred quick probes a second waited for each other and
hid the very floors that they sought. The false jitter then widened every tolerance.

An edge with one path in such jitter is 10 ms unsure however long it measures. Counting that against the lock kept `mixed` 961 dark for
the whole run, so it is stated as unevenness in the end. Such edges can still be over the gate.

## Reboots, on real processes

`bench/reboots.py`, with the kernel's CUBIC and a `tbf` queue of 300 ms, 12 rounds, on a busy virtual machine of 32 cores. The third row ran
twice on quiet machines of 4 cores.

| who reboots | before | after |
| --- | --- | --- |
| The source and the relays, behind an upload: frames over 16.7 ms off; the furthest | 19,079; 103 ms | 0; 6.7 ms |
| The source after its encoder slips: the same | 8,754; 60 ms | 0; 7.8 ms |
| All relays and edges: over 2 s, of 216 | 38 | 0 |
| Three edges behind an upload: over 2 s, of 36 | 11 | 9 |
| The same behind a download | 0 | 0 |

In one run of the third row all nine edges played one frame 21 ms late together, 3 ms apart. We did not trace it.

A source now finds the edges that remember its paths, because they call it back. Its encoder's time must lie near an end of the bracket,
where it had only to lie inside. After relays and edges reboot together, an edge may lock on a short new path to a node of the running set.

**Why the last fix helped in the simulator only.** The simulator was not wrong about TCP. Its test gave nearly every edge a near relay, and
so did my first bench, where the old code was never slow: 0 of 24. With one region 200 ms from any relay it was slow in 11 of 36, and the
simulator in 22 of 240. Such an edge spends 1 s on the three trips of its handshake and first probe through the queue, and 0.7 s on getting
its first frame. The clock was locked by 1.45 s in half of the slow cases. So the rest of this miss is mostly not the clock's. We
also suspected the audit's queue, which is on the edge's own host, where the kernel keeps TCP's share short. It does, and reboots there take at
most 1.25 s, before and after.

One reboot in 200 of the simulator's waited 15 s, and the audit saw such waits behind a download. A bracket's judgement was refused if it lay outside the
node's earlier interval. But that interval came from the same bracket, and the truth lay at its very end. It now has 6 ms of room (`63af71c`).
A queue at rest could also mark a path as a satellite's, on which calm proves nothing; only a rise under 40 ms does now.

## Oscillators that no line follows

At 6,000 ppm each path replaced its offset every second and looked sound, and the edge was 34 ms off while stating 3. A path now reports a
packet below its floors as a *slip*. Two jumps or slips of most paths within 10 s stop the edge until one line has held for 10 s.
Counting surprises among solutions was too slow, and so was a bracket that contradicts itself. At 20,000 ppm an edge is up to 32 ms off before it stops.

## Suspension

The oscillator now includes the time that the host slept, so a suspension is a pause, followed by a fresh measurement. Reading that costs a coarse
clock at each call. The alternative, a check in the main loop, would have missed the second playout thread.

## Results

These ran on a working tree between `5926ee5` and `0f11d0e`, before probes were spaced. Cells with two figures are median / worst.

| | before | after |
| --- | --- | --- |
| `found/handovers`: every promise | 1 of 16, by the review | 100 of 100 |
| `mixed` worlds with skew, early or late frames | 1 of 1,200 | 2 of 2,400 |
| `takeover` | 0 of 500 | 3 of 1,000; in the one that we traced, all clocks were right |
| `mixed --stepping-delays` | not run | 6 of 729; 0.04% of frames missed |
| and `--late-wakings` | not run | 11 of 1,596 |
| `tournament`, 12 seeds: worst frame's skew, ms; all playing, s | 1.7 / 3.2; 4.3 / 4.7 | 1.5 / 2.7; 4.2 / 4.8 |
| `clocks`, 6 | 5.2 / 6.4; 4.3 / 4.8 | 3.7 / 5.0; 4.2 / 4.7 |
| `shared-lines`, 6 | 2.0 / 6.7; 4.0 / 4.3 | 1.8 / 2.9; 4.1 / 4.3 |
| `lopsided`, 12; after is its start alone, at `63af71c` | 2.2 / 5.6; 4.1 / 4.3 | 3.4 / 7.5; 4.1 / 4.7 |

The large scenarios ran at 0.2 or 0.3 Mbps, but for `shared-lines`. With even paths at `621e8ef`, the error that decides the lock covered an edge's distance from the
median edge in all of 6,840 samples of `tournament` and 20,825 of 40 `mixed` worlds. Its median in `tournament` was 1.05 ms.

A frame may now leave 8.35 ms late less the clock's whole error, and always 4 ms. At first the cold start of `tournament` was 3.1 / 7.5 ms. We blamed
early solutions, but playout had slept through the first deadline after a lock.

`found/restart-after-shorter-latency` was no fault of the clock. A stream gave up all holes before a frame that was past its deadline, though
those frames had the longer latency. It went from 0 of 6 seeds to 12 of 12 (`1c029a8`).

## Skew in random worlds

A sweep at `f59977b` found skew in 10 of 3,960 `takeover` worlds, against 0 of 1,940 before. We took 17 seeds with skew, early or late frames,
and logged each measurement that a clock took. Four did not fail when run alone without options (`takeover` 900641, 900947 and 901611, `mixed`
900885). The rest involve a restart or an edge with one path.

| seeds | cause | now |
| --- | --- | --- |
| `takeover` 902285, 900292, 903452, 900923, 902418 | Each fails within 2 s of a follower's restart, and only for a moment. That fits the spares' stale offsets, though we did not bisect | Pass at `caea603`, which has `ea5c998` |
| `takeover` 902512 | An edge reboots with no relay and no other edge in reach, and was 25 ms off | Passes at `caea603`, perhaps by chance |
| `mixed` 902123, 901468 | A restarted source leads by its encoder's time. A measurement with an error of 14 or 31 ms then "proves" that wrong, and all edges move together | **Mended** |
| `mixed` 903657, and probably 900521 | In jitter, a bracket closes on a wrong time after the source restarts | Open |
| `mixed` 902237, 903319, 901021 | No relays, and edges cannot reach each other, so each has one path. They state 30 ms of unevenness or more in the first two. 902237 is 16.3 ms apart at rest, with 1.2 ms of jitter | Open; 5% of unevenness on 350 ms allows that much |

**The rule.** A locked clock was proved wrong only beyond both errors, but a leader that had not locked yet by the measurement's error alone. Frames go
by either, so both now have the same margin.

| | `caea603` | with the rule |
| --- | --- | --- |
| The world of `mixed` 901468, seeds 1 to 12: runs with early or late frames | 8 | 1 |
| The world of `mixed` 903657, seeds 1 to 12: runs with skew | 9 | 9 |
| `takeover` 910001 to 910200: skew, early or late | 0 of the 59 that ran | 0 of 200; those 59 give the same figures |
| `found/handovers`: every promise | not run | 20 of 20 |
| `found/cold-start-skew`, 20 seeds: worst skew; frames missed | 15.6 ms; 6.5% | the same |

At 1 world in 400, 200 worlds cannot show that the sweep's skew is gone.

**The bracket in jitter.** In 903657, with 16 ms of jitter, the source locked on a gap of 0.9 ms either way. Its bracket then led an edge that was locked to step by
19 ms while stating 1.9. We think that floors learnt beside the feed are too high, so that the gap closes early when the feed has stopped.
These were tried on that world with the rule above, and none was good enough to keep. They were not committed.

| trial, 12 seeds | over the gate | worst, ms |
| --- | --- | --- |
| None | 9 | 38.7 |
| Each bound is widened by `hidden_in_floors()` | 6 | 27.9 |
| By twice that | 6 | 24.1 |
| A bracket never proves a locked clock wrong | 9 | 28.5 |
| That, and widened once | 6 | 24.9 |

## Not mended

[idle-line.md](idle-line.md) takes it from here.

- `found/restart-after-takeover-10s`. A node that joins is told only of the newest epoch, so it cannot have the earlier one's frames.
- A step that shortens one direction and lengthens the other by as much looks exactly like a small jump of the oscillator. The first one on a path is taken for that.
- An edge that reboots on a line whose two directions step apart waits until they come near their floors, which took up to 23 s.
- The folder grew from 3,852 lines to 4,155, and its literal durations fell from 90 to 73 by one count. What replaced `Steering` and the consensus is
  shorter. The saved estimate, steps, slips, disagreeing paths and the reasons for waiting are new.
