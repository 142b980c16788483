# Where the time goes

## The question for separate machines

`package` has the tournament's bytes but seven sites, and `whole-tournament` has its 942 hosts only in the simulator, where a source's work is free. One machine cannot run
942 hosts with their feeds' frame rates. So: **with every host, feed and frame of the tournament, but thin frames, is a server's one thread still the limit, and which hosts are last?**
A first run on a dozen machines finds how many packets their network carries.

## The runs

All are of 0.4.0 (`fcc50b3c`), once each, with `lockstep-lab field` and `bench/time_spent.py`. **They are not the full size.** At most 500 machines could be had, so a site had one host where the target has two.
Their network is a tunnel in user space, which carries a few hundred Mbps for each machine, so every feed had 0.3 Mbps: 14 Mbps in all, where the target has 730.
Their processors differ by up to a factor of two, and they stall: 14,576 and 22,376 times for over 8 ms in the two large runs.

| run | hosts | feeds | paths |
| --- | --- | --- | --- |
| small | two sources, 4 relays, 6 edges | 48, at 50 and 60 fps | no delay, no fault |
| **large**: `scenarios/thin-frames.toml` | two sources of 4 cores, 40 relays and 20 hubs of 2, 430 edges of 1 | the same | three continents, 100 to 250 ms apart, with 5% loss each way |
| slow | the same | the same, at 10 fps | the same |

Asia's relays die 21 s after the start, and the leader at 31 s. In the large run one relay never started, since its machine could not reach the reference clock. That run was judged without four relays' records.

## The table

| | limit, and how it is counted | large | slow |
| --- | --- | --- | --- |
| frames missed | none: the longest path takes 125 ms of the 1,200 | **88.7%**; of the first feed 4.6% | **64.4%**; of the first feed 0.6% |
| the leader's thread | 6% of a core: 19 µs to sign each of 2,650 frames a second, and 2.4 ns a byte. That leaves out clocks and fan-out | 93% | 96% |

| phase, in seconds | limit | large: half, 90%, last | slow: half, 90%, last | why the last were last |
| --- | --- | --- | --- | --- |
| start, until a site's clock is locked for the first feed | about 1.3: five round trips | 12.4, 15.1, 16.6 | 6.7, 10.9, 13.8 | They waited for the leader, whose thread was full. Of the last eight, four and six were in Asia |
| start, until it plays that feed | 2.2: the first frame's deadline | 12.8, 15.4, 16.7 | 7.2, 11.2, 14.3 | The same. Playing follows the lock by half a second |
| start, until it has played all its feeds | 2.2 | never, at 296 of 450 sites | 10.4, 14.8, and never at 10 | Both sources shed 47 of their 48 feeds, at one time or another |
| Asia's relays die, until its 110 sites have another parent | 0.25: one round trip | 0.31, 0.33, 0.35 | 0.41, 0.44, 0.86 | Not traced. There is hardly a tail |
| the leader dies, until the standby leads | no frame need wait for it | 0.7, for one feed only | 0.6, for one feed only | The standby's thread was full too |

| the first feed's frames | typical | slowest 1% | worst |
| --- | --- | --- | --- |
| large: delay at a site; skew between sites | 1,201.7 ms; steady 3.2 ms | skew 16.7 ms | skew 36.4 ms |
| slow | 1,200.5 ms; steady 2.5 ms | skew 12.0 ms | skew 26.8 ms |

| the feed thread, % of a core, in the large run's first 11 s (median host, 90%, last) | computing | in the kernel: sending and receiving | queued for a processor | disk | asleep, until a packet or a deadline | the node's other threads |
| --- | --- | --- | --- | --- | --- | --- |
| leader | 68 | 20 | 10 | 0 | 2 | 73 |
| standby | 60 | 19 | 15 | 0 | 6 | 23 |
| relays | 47, 49, 51 | 18, 20, 21 | 15, 17, 35 | 0 | 20 at the median | 1 |
| hubs, with 48 feeds | 27, 34, 36 | 8, 9, 9 | 1, 2, 2 | 0 | 64 | 3 |
| edges, with 8 | 8, 10, 15 | 3, 4, 5 | 1, 1, 4 | 0 | 88 | 1 |

| its computing and kernel time at the median host | small | large: 11 to 21 s; 21 to 31; 31 to 41 | slow, likewise |
| --- | --- | --- | --- |
| leader | 58 | 93; 88; dead | 96; 93; dead |
| standby | 71 | 79; 91; 88 | 93; 93; 93 |
| relay | 31 | 54; 45; 41 | 59; 44; 39 |
| hub | 42 | 24; 19; 14 | 32; 18; 14 |
| edge | 11 | 9; 6; 6 | 8; 7; 5 |

The disk's column needs the kernel's delay accounting, which was not checked to be on. By design that thread makes no call to a disk.
A relay's machine was nearly full at the start, at 190% of its two cores. The tunnel took about 30% at the two that were read, and 41% at the leader.

## All the bytes, on one machine

`scenarios/package.toml` has the other half of the size: all 730 Mbps, to seven sites. These are three runs of 0.4.0 on 32 quiet cores of an AMD EPYC. The kernel keeps about 5% of a core from a real-time thread, so one at 94% is full.

| | limit | three runs |
| --- | --- | --- |
| frames missed, of 317,400 | none | 113,140; 102,321; 77,019 |
| feeds that never played, of 48 | none | 21; 21; 12 |
| start, until the median site plays the first feed, and the last, in s | 2.2 | 15.4, 15.5; 10.3, 10.7; 10.4, 10.5 |
| skew in ms: steady; slowest 1%; worst | | 2.1 to 2.2; 2.5 to 2.8; 2.8 to 3.9 |
| the leader's thread from 11 to 51 s, % of a core: computing; kernel; queued; disk | 22 in all, at 2.4 ns a byte | 75 to 79; 9 to 13; 6; 0 |
| the standby's | 37, at 4.1 ns | 64 to 76; 8 to 14; 5 to 6; 0 |
| the median relay's | | 42 to 55; 10; 4 to 5; 0 |
| the hub's | 30, at 3.3 ns | 38 to 54; 5 to 8; 2 to 3; 0 |

Those shares carried only the feeds that were not shed. There is no tail: all sites wait for the leader, and the feeds that are last in the operator's order get nothing.

## What it shows

**The sources were busy, and everybody else waited for them.** So give a source less to do.

- **Bytes are not the only limit.** With 2% of the tournament's bytes and only six edges, a source's thread is 58% full, and a standby's 71%. That is about 220 µs a frame, against a signature's 19.
  So a floor in nanoseconds a byte leaves out most of a thin feed's cost.
- **Nor are frames.** With a fifth of the frames and 450 sites, the thread is as full as before. What fills it grows with the pairs of a peer and a feed. Which messages those are was not profiled.
  Threads alone would spread that work, but one clock and one probe for each host, and few relays for each feed, would remove it.
- **Shedding sheds the wrong work.** The sources gave up 47 feeds' frames, and their threads stayed full. The first feed did survive both faults, as it is meant to.
- The simulator passes this world at full rates, because a source's work is free there.

A wrong guess: I expected the tunnels to be the limit, and the slow run to be whole.

**Other breaches.** Frames left 9 to 39 ms late at 16 and 19 sites, on machines that stalled for up to 270 ms. At one site of the slow run the checker found a frame out of order and a false gap.
That edge's own stamps were in order, and its `playing` line reached the checker late, so by reading that is the lab's.

## After the threads

`package` again, at `e4840a6d`, with jobs, the port's threads and short lists, on the same kind of machine. These are five runs. A sixth, in which a bare timer stalled 297 times, missed 7,814 frames.
The large run on separate machines was not repeated: what filled its sources grows with the pairs of a peer and a feed, and one clock and one probe for each host are not built yet.

| | limit | five runs |
| --- | --- | --- |
| frames missed, of 317,400 | none | 1; 0; 16; 0; 80 |
| start, until the last site plays, in s | 2.2 | 4.3; 5.0; 4.1; 5.4; 4.4 |
| skew in ms: steady; slowest 1%; worst | | 1.5 to 2.3; 2.3 to 2.9; 2.6 to 6.6 |
| wire | 2.2, with one relay's and the standby's copies | 3.7 to 3.8 |

| from 12 to 50 s, % of a core | limit, for the whole node | own thread: computing | kernel | queued | disk | asleep, or waiting for jobs | other threads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| leader | 22, at 2.4 ns a byte | 38 to 41 | 5 to 8 | 3 to 4 | 0 | about 50 | 151 to 167 |
| standby | 37 | 32 to 37 | 5 to 7 | 3 | 0 | about 55 | 162 to 170 |
| median relay | | 28 to 29 | 6 to 9 | 3 | 0 | about 60 | 20 to 55 |
| hub | 30 | 32 to 37 | 10 to 15 | 2 | 0 | about 50 | 68 to 73 |
| median edge | | 11 to 12 | 3 to 5 | 1 | 0 | about 84 | 4 to 5 |

**No thread is full now, and nobody waits for a processor.** The frames that were missed in runs 3 and 5 are a tail of the takeover: one or two feeds that only the hub takes, for under a second. Why they are last was not traced.
A source still costs nine times its floor, and [its profile is flat](feeds-floor.md). At twice this load the first thread to fill is [an edge's own](sender-thread.md).

## After the work on wakings, on a machine that stalled

`package` with seeds 4 to 6, alternately at `d7c93e98` and at `bda4adf0`, which has [that work](wakings-and-threads.md). The virtual machine waited 150 to 560 s in each run for its 32 processors.
**So this shows what a starved machine does, and cannot compare the two.** Nor does it rule out that the later one is worse. One run of the six was nearly calm.

| | limit | `d7c93e98` | `bda4adf0` |
| --- | --- | --- | --- |
| a bare timer's stalls of over 8 ms | none | 906; 45; 1,779 | 4,940; 13,504; 3,667 |
| frames missed, of 317,400 | none | 45,049; 29; 97,940 | 135,868; 181,869; 122,693 |
| start, until the median site plays the first feed, and the last, in s | 2.2 | 7.8, 9.0; 7.4, 7.7; 2.9, 3.4 | 3.0, 3.7; 3.0, 3.3; 9.4, 10.1 |
| skew in ms: steady; slowest 1%; worst | | 2.1 to 3.6; 5.0 to 6.6; 6.6 to 10.7 | 2.2 to 3.7; 6.8 to 8.5; 11.0 to 13.3 |
| the larger source's memory, MB | 540 | 1,311; 1,594; 1,526 | 1,515; 1,850; 1,248 |

| from 12 to 50 s, % of a core: the calm run, and then `bda4adf0` | own thread: computing | kernel | queued | disk | other threads |
| --- | --- | --- | --- | --- | --- |
| leader | 30; 15 to 28 | 8; 5 to 16 | 4; **19 to 36** | 0 | 155; 117 to 222 |
| standby | 35; 21 to 24 | 8; 4 to 16 | 5; **14 to 37** | 0 | 146; 118 to 216 |
| median relay | 28; 17 to 22 | 9; 6 to 14 | 5; **29 to 36** | 0 | 30; 25 to 41 |
| hub | 31; 16 to 22 | 15; 23 to 37 | 2; 7 to 10 | 0 | 71; 80 to 141 |
| median edge | 11; 8 to 12 | 5; 12 to 25 | 1; 5 to 8 | 0 | 5; 9 to 23 |

No thread was full. The servers waited for processors, for up to a third of the time, in the earlier commit's stalled runs too (19 to 26%). Asia's sites, which have the least slack, missed the most of the first feed.
The run with seed 6 at `bda4adf0` also reported `out_of_order` at the hub, and so did a stalled run of 48 feeds. Their logs were not kept, so it was provoked again, with `package-small` on five busy cores.
There all three cases came from the audit of log lines, and none from the frames' bytes. [The lines were up to 2.1 s late](feeds-floor.md#overload-misleads-the-lab), where the lab allows 0.3.
In the plainest, the edge stamped frames 70 and 96 with times 433 ms apart, which is 26 frames; the lab got the second line late, and had counted to 146. In two more overloaded runs with that breach, every logged number rose.
Under such overload an edge's first gaps can name a higher epoch and then a lower one, with numbers that rise. That was not traced.

## One run with `name_reused`

At `6ceb2df7`, seed 4 missed 6,029 frames on a machine that stalled 82 times. The lab reported `name_reused` for 3,218 frames of `hd-17`, and `out_of_order`, `false_gap`, `unlogged` and `late`.
They began at a change of epoch during the start. No logs were kept. Run it with `--keep DIR`.

**It did not come again on a quiet machine.** Seeds 4 to 6 kept every promise at `4f78512f`, and alternately at `d7c93e98`; [the results](results-before-0.5.0.md#a-whole-package) have the figures. No stall was over 8 ms.
Before the leader's death the sources logged 58, 70 and 50 epochs for the 48 feeds, and 55, 48 and 50 at the earlier commit. So further epochs are usual, and did no harm there.

**The lab can give that verdict falsely.** It sees no number in a frame. It ties each `playing` line to an output by the time at which it read the line, and counts on from there.
If it is sure of the wrong output, the later frames of that epoch get other numbers than at the other edges. A trial with `Trial` of `checker_test.cpp` had two faultless edges at 60 fps change epoch 1,902 frames before the end, and delayed the lines of one.

| the lines are late by, in ms | verdict |
| --- | --- |
| 0, 2, 45 or 55 | none |
| 50 or 500, so that `playing` is read just as a later frame leaves | `name_reused` for 1,899 or 1,872 frames, and `out_of_order` |
| 505 | `out_of_order` |
| with a logged gap half a second after the change: 0, 2, 105 or 255 | none |
| the same: 355, 505 or 705 | `name_reused` for 30 frames, `out_of_order`, `false_gap` and `unlogged` |
| the same: 1,005 or 2,005 | `out_of_order` and `false_gap` |

3,218 frames at 50 fps are 64 s, which would fit one such slip that lasted from the start to the end. That makes the lab the likelier cause, but does not show that its lines were late in that run.
Nor does it explain `late` or the missed frames, which are not judged by log lines. Whether the changes since `d7c93e98` bear stalls worse is not known. Nothing was mended: the lab would have to place a line by the node's own stamp.
A later check [made these verdicts come again, and traced them](breaches-under-stalls.md).
