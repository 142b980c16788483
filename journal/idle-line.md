# Measuring the time on an idle line

All figures are simulated. *Before* is `7a55ca0`. The work is `0c55193` to `7eb2ba8`. The trials ran on working trees between them, and were
not committed. *Wrong* is a run with skew, early or late frames.

## The problem

The skew gate broke more often than at `f0c82e3`, and a real edge locked 48 ms wrong. Random worlds show such faults once in a thousand, so we
generated small worlds of four kinds, and printed each link's true error beside its stated one.

| kind | what happens |
| --- | --- |
| R | Half of the edges restart, some twice, on lines of 1.5 to 6 feeds. Most have a download or an upload |
| S | The only source reboots, mostly behind a queue, and sometimes with its encoder or its relays |
| J | 8 to 30 ms of jitter, few paths, and a restart of the source or an edge |
| P | A third of the edges have delays that step, mostly unevenly, and some reboot |

A quarter of R and S have 8 to 30 ms of jitter too.

## Causes and rules

| cause | how we knew | rule |
| --- | --- | --- |
| The feed hides its own path's floor. Paths keep order, so in 30 ms of jitter every probe waits behind it | `cold-start-skew`; idle paths were 0.5 ms off in the same runs | An edge that is not locked takes no feed while it has heavy jitter or a queue. Floors that the feed has hidden are not remembered |
| A queue at rest on a path that was marked as stepping was taken for an even step | The audit's 416 and 406 each logged a `route_change` shortly before. 48 ms is half of a plausible queue. We did not reproduce either | A step is 4 to 40 ms, the mark must be on most paths, and no gap over 40 ms is a step |
| The bracket left out the tightest peer, so it called a full queue a floor though a packet had been below it | R: locks 50 and 168 ms wrong | One peer cannot make a floor, but one packet refutes it |
| A step in one direction made the other look like the only calm one | P: locks 17 and 20 ms wrong | The rival direction counts as calm at any level |
| The source's region bore the error of every other region's links | The edges that were dark for 20 s were all in the source's region | That region has no such term |
| Members with useless links anchored the solution, and an unlocked source moved locked edges | J: 20 ms wrong, stating 3.5 | Only well-measured members anchor. A locked node takes no poor solution, and none from an unlocked source |
| A first inherited path ended the wait for inherited paths, even if it showed a queue | `AFirstPathThatBothEndsForgot`: 5 of 16 seeds failed, the worst at 14.2 ms | It ends the wait only if it is clear. Then 1 of 16 failed, at 4.4 ms |
| Two regions' shared unevenness looked like one edge's disagreeing paths | `lopsided`'s first solutions: 7 ms off | The median between each pair of regions is taken out first |
| A rebooted source led after 3 s, whatever its error | S | It waits while its neighbours keep the time and a queue hides it by over 12 ms |
| A saved estimate went by the boot's id | The audit's false reboots | The date must agree within 6 ms |

Jumps and slips are now one finding. An exchange is judged against the node's estimate, and no longer against its path's own line, which follows a
runaway oscillator. The state for an unsteady oscillator is gone too: it is a time before which the clock does not lock.

## Results

*After* is the tree of `bb19d7c`, before it was rebased. The seeds are the same on both sides.

| worlds | wrong: before | after | frames missed: before | after | returns over 5 s: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 150 of R | 0 | 1 | 11,203 | 7,887 | 21 | 17 |
| 150 of S | 2 | 0 | 1,972 | 10,693 | 0 | 17 |
| 150 of J | 6 | 1 | 13,637 | 5,266 | 2 | 6 |
| 60 of P | 1 | 0 | 1,674 | 10,828 | 3 | 13 |

**Being right costs frames in S and P**, where a node that cannot know the time now waits. In R it is no more right than before.
`lopsided`'s start, 12 seeds, went from 3.6 / 7.5 ms (median / worst) to 1.7 / 2.2.

The large sweep ran just before `0c55193`, with a stricter bracket, and so lacks the later rules.

| worlds | runs | wrong | missed per million |
| --- | --- | --- | --- |
| `found/cold-start-skew` | 200 | 0; worst skew 13.6 ms; all playing by 8.9 s | 0 (it was 62,000) |
| `mixed` | 1,903 | 3 | 370 |
| `takeover` | 596 | 0 | 529 |
| `mixed --stepping-delays` | 471 | 4, none with skew | 458 |
| and `--late-wakings` | 232 | 3, none with skew | 2,156 |
| `found/handovers` | 31 | 0 | 0 |

Two cases had never been run. With af-edge-3's paths 60 ms longer within its region, `tournament` at 0.3 Mbps has an alarm and a worst skew of 15.9 to
17.1 ms in 6 runs; one broke the gate for 42 frames. The middle is 15 ms from the others, so the margin is the rest's spread. `firewalled` at 0.2 Mbps, with
hosts that stall 6 to 7.5 ms ten times a second, has at most 14.8 ms in 4 runs, and misses about 1.1% of frames.

## Trials

Each row is 300 worlds of one kind on one early build, unless it says otherwise.

| trial | result | kept |
| --- | --- | --- |
| No idle line in jitter, with the other rules | J: 10 wrong against 2, and many edges never lock | No |
| Idle only after 1 s behind a queue | 200 reboots behind an upload: 165 in time and the slowest 3.6 s, against 182 and 2.2 s | No |
| The gentle catch-up pace, beside the idle line | R: 158 slow returns with it, 157 without | Deleted |
| Asking chance servers for the time | R and S: no difference | Deleted |
| Moving only part of the way to a less sure solution | S: no difference | Deleted |
| Not calling a source that has fallen silent | S: 36,069 missed against 13,058 | No |
| No memory of which direction was queued | R: 180 slow against 158; S: 188 against 141 | No |
| A source that never waits | S: 4 wrong against 0; 9,452 missed against 13,058 | No |
| A source that leads as soon as it is within 12 ms | Frames 8.6 ms early after a short break, in the one world that we traced | No |
| The rival direction judged at twice the tolerance | R: about 80 frames missed a world against 56, and no fewer wrong | No |
| Doubling the noise of idle paths in heavy jitter | `cold-start-skew`: all playing after 13 s (8 seeds) against 7 (48) | No |
| Widening the bounds of floors that the feed had hidden | Sources waited for good, behind gaps of 300 ms | No; such floors are measured afresh |

**Wrong guesses.** We deleted the rule for a sudden fall of one direction, since P showed no loss, and put it back when steps were taken for jumps.
We let a path keep its line through a jump, and a lying relay then bent its floors for good.

**One test changed.** The idle line can cost a lone frame, whose repair was not asked for. If that is the last before the 2 s limit, the checker gives
no figure, and the test of reboots behind an upload threw. That happened in 3 of 200. It now counts as not in time, and the bars are the same.

## Not mended

- **Edges with one long path** (`mixed` 902237 at 16.8 ms, 900283 at 20.3). Paths of 375 ms that are uneven in opposite ways look exactly like even ones.
- **One path, heavy jitter and a source's restart** (903319 at 18.3 ms, 901021 at 17.4, 900885 at 21.2). The edge is locked, so it keeps its feed and measures
  the new source through it. It then takes a poor time, or its holdover ends. Idling a playing edge would cost frames, and was not tried.
- **A queue in over 20 ms of jitter.** A new path can still hide the queue: up to 23 ms wrong, in about 1 of 150 worlds of R.
- **A line's first step**, if it shortens one direction and lengthens the other alike, still looks like a jump.
- The test of uneven steps keeps its bar of 8.35 ms. At 4 ms, 7 of 16 seeds fail, with up to 8.3.
- At 20,000 ppm the edge stopped inside the gate in 16 of 16 seeds of one build, and at 20.9 ms in 1 of 6 of another. A sudden 3,000 ppm took it to
  19.9 ms in 2 of 16.
- `Solver::is_ready` stays. The folder has 4,160 lines, against 4,157 before and 3,852 at `f0c82e3`: the new rules cost what the deleted ones saved.
