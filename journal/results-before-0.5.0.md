# The results before 0.5.0

This was the page of results between 0.4.0 and 0.5.0, but for its sections on the audit and on separate machines. [docs/results.md](../docs/results.md) has what was measured again.

The simulations of sixty edges, and the random worlds, are from `ec583051`, unless they name another commit. Other figures that name no commit are from 0.2.0. *Real* means real processes on one virtual machine
of 32 cores, on a shared host; nothing was run on real hardware or a real network card. [lab.md](../docs/lab.md) defines the figures.
`L` stands for `build/lockstep-lab`, and *wire* is the bytes sent for each byte of feed delivered. What each fix cost is in [journal/bugs](bugs).

## Sixty edges

Simulated with `L sim scenarios/NAME.toml --seed N`. In `either-source` a line was flooded too.

| scenario | seeds | frames missed | wire |
| --- | --- | --- | --- |
| `tournament`: the busiest relay dies | 9002, 9003 | 0 of 1,296,000 | 1.20 |
| `ten-percent` | 9002 | 0 of 648,000 | 1.32 |
| `either-source`: sources half fail | 9003 | **173** of 432,000 | 1.53 |
| its first 38 s, in which those fell, just before `6d9f683c` | 9003 | 0 of 136,800 | 1.50 |

As real processes on 32 quiet cores, `L run scenarios/tournament.toml --seconds 70` kept every promise in three runs of three, at `9481dc5a`. The relay's death cost no frame.
The source used 9 to 11% of a core, the busiest relay 12 to 13%, and an edge about 4%.

**Two earlier real runs broke promises.** That machine stalled again and again for some seconds, and the lab's own network fell behind.

| scenario | missed of 648,000; at the worst edge | worst skew | stalls of over 8 ms | the emulator's worst delay |
| --- | --- | --- | --- | --- |
| `tournament` | 30,177; 527 | 17.7 ms | 10,012 | 3.9 s |
| `ten-percent` | 9,458; 216 | 19.1 ms | 1,939 | 0.7 s |

## One long path

`one-path` has a round trip of 380 ms, 10% loss each way and 30% bursts. These are frames missed of 18,000 at a latency of 400 ms.

| | missed | wire |
| --- | --- | --- |
| simulated, seeds 9001 to 9008 | 8 in all eight runs | 1.81 |
| real, seeds 1 and 2, in the same stalls as `tournament` | 105, with 3 late; 72 | 1.81 |
| SRT with FEC 4 x 4 (`bench-peers`), real, on calm machines of its own | 610; 627 | 1.64 |

SRT is unencrypted, and its frames count however late. `bench/peers/plot.py` draws the whole curve, with RIST and SRT's defaults.

## Hard cases

`L worlds KIND --seeds A-B` simulates random worlds, with thin and busy lines and several faults. One missed frame can break a promise.

| kind | kept every promise | missed per million | other breaches, in worlds |
| --- | --- | --- | --- |
| `mixed`, 5500001 to 5500060, just before `ad5cedc6` | 57 of 60 | 126 | none |
| `takeover`, likewise | 52 of 60 | 847 | slow recovery 2, a flooded line 1 |
| `feeds`, 5500001 to 5500050, likewise | 35 of 50 | 2,386 | a flooded line 3, slow recovery 2 |
| `splits`, 8100001 to 8100200, at `1e51b91c` | 193 of 200 | 1,011 | slow recovery 5 |
| `splits --input-dropouts --input-lag --recurring-content --new-routes`, likewise | **66** of 200 | **24,032** | slow recovery 14; a shared RTP number 2; differing RTP 5, or HLS parts 1 |

The last kind has [inputs up to 3 s apart](splits-with-lag.md).

`L worlds KIND --any-options` adds legs, second muxers, loops, slates and odd streams. [The journal](sweep-after-the-lease.md) has a sweep of them.

## Sites' thin lines

`L sim scenarios/cliffs/NAME.toml --seeds 701-703` simulates ten sites, five of them on such lines. [The journal](downlinks.md) has what is left.
Real runs, here and below, are of seed 701 with `L run`, on a few cores of a busy machine.

| scenario | owed frames missed | the fullest line's load |
| --- | --- | --- |
| `feeds-line-sags`: four feeds, and room for two | none | 0.90 |
| the same on real processes | none | **1.33** in its worst 5 s. Seed 201 had 0.80 |
| `bonded --latency-ms 500`: two lines of 7 Mbps for a feed of 8 | 0.10% | 0.76 |
| `cellular --latency-ms 500`: 12 to 40 Mbps, with handovers | 0.27% | 0.73 |
| `geo`: a relay dies behind a satellite | 3 frames, in one run of three | 0.76 |

## Scarce servers

| scenario | owed frames missed, simulated | real |
| --- | --- | --- |
| `scarce-tournament`, one run | 14 of 183,680, and at most 2 at any site and feed. [Its leader had only five feeds left when it died](elections-and-sags.md#the-scarce-tournament) | |
| `arena`; `cliffs/one-copy`, seeds 301 to 312 | 1 frame; none | |
| `cliffs/far-ground-worse`; `cliffs/small-cores`, seeds 201 to 203 | none; **166 of 9,000** | |
| `cliffs/feeds-source-sags` | none | none |
| `cliffs/feeds-uplinks-sag`, which leaves [4.5% for repairs](backlog.md#what-is-left) | **4.0%** | **34%**, in a run in which the lab itself fell behind |
| `long-tail`, two seeds | none | **70%**, likewise |
| `cliffs/region-outage` and `region-loses-source`, at 500 ms | none | |
| `cliffs/twelve-feeds`, with `region.eu.relay_core_mbps` of 1000 and 700 | none | |
| `tight` at 450 ms, with `feed.keyframe_weight=14` and edges' lines of 25 Mbps, six seeds | **198 per million**, and no seed keeps every promise | |

## A whole package

`L run scenarios/package.toml --seed N` carries 48 feeds, 730 Mbps in all, to a centre that takes all and six sites that take eight. A relay dies, and then the leader. These are real runs on 32 cores of an AMD EPYC, which were quiet unless stalls are given. A stall is a bare timer beside the nodes waking over 8 ms late.

| frames missed, of 317,400 | seeds | |
| --- | --- | --- |
| **`4f78512f`, the latest** | 4 to 6 | 0; 0; 0, and every promise was kept |
| `d7c93e98`, alternately with those | 4 to 6 | 0; 0; 0, and every promise was kept |
| `6ceb2df7`, shortly before the latest, on a machine that stalled 82 times | 4 | **6,029**, with [breaches that are not explained](../docs/known-issues.md#wrong-output) |
| 0.4.0 | 11 to 13 | 176,521; 161,593; 101,540 |
| `2c1175ed`, alternately with those | 11 to 13 | 0; 0; 0, and every promise was kept |
| `e4840a6d`, a little earlier; seed 2 had 297 stalls | 1 to 6 | 1; **7,814**; 0; 16; 0; 80 |
| `d7c93e98`, on a machine that stalled 906, 45 and 1,779 times | 4 to 6 | **45,049**; 29; **97,940** |
| `bda4adf0`, alternately with those, with 4,940, 13,504 and 3,667 stalls | 4 to 6 | **135,868; 181,869; 122,693** |

**A machine that stalls loses frames.** The stalled runs differ too much in their stalls to say whether later commits bear them better or worse.

| in the first two rows' runs | `d7c93e98` | `4f78512f` |
| --- | --- | --- |
| wire | 3.41; 3.48; 3.48 | 3.35; 3.27; 3.39 |
| skew of the worst frame, ms | 2.7; 4.0; 2.8 | 2.1; 2.4; 1.8 |
| processor seconds of the whole machine, with the lab | 823; 876; 845 | 681; 698; 695 |
| the busiest thread of any node, % of a core | 45; 43; 43 | 50; 49; 49, at the source |
| the larger source's memory, MB | 1,225; 1,315; 1,304 | 1,232; 1,202; 1,281 |

On a machine that stalled, a recent build's source took 1,390 to 1,430 MB, and its busiest thread 48 to 53%.

The rest of this paragraph, and the table of roles, are of `2c1175ed` and `e4840a6d`. But for seed 2, their runs had nine stalls at most. Seeds 4 and 6 lost one or two feeds at the centre for under a second, as the leader died.
In seeds 2 and 3 the lab itself lost packets, and found gaps logged out of order, which [late logs can cause](feeds-floor.md#overload-misleads-the-lab). The wire was 3.4 to 3.8, and skew 8.5 ms at most.

| role, in seeds 1 and 3 to 6 | cores | so one core carries | its busiest thread, % | MB |
| --- | --- | --- | --- | --- |
| a source, leading or standing by | 2.0 to 2.1 | 350 Mbps of feeds | 39 to 48 | 1,190 to 1,310 |
| the busiest relay, which sends 0.7 to 1 Gbps | 0.65 to 0.88 | about 1.1 Gbps sent | 34 to 41 | 420 to 480 |
| the centre's edge | 1.2 | 620 Mbps of feeds | 43 to 49 | 620 to 640 |

**One process has carried 163 feeds of 15 Mbps.** `bench-cost --system lockstep --input bursty --loss 0.03 --mbps 15 --edges 1 --feeds 163` was whole in four runs of five, each measured for 5 to 7 s. The fifth was on a machine that stalled.
Source, relay and edge took about 3.8, 1.4 and 2.8 cores, and 1.8 to 2.2, 0.7 and 1.3 GB. That is with no standby and no fault.

## Beside SRT

Processor time over that of unencrypted libsrt in the same run, three times, by `bench-cost --input bursty --loss 0.03 --mbps 8` on the same machine, at `f71362e7`.

| | source | relay | edge |
| --- | --- | --- | --- |
| `--edges 2 --feeds 16` | 0.78 to 0.81 | 0.11 to 0.12 | 0.48 to 0.52 |
| the same with `threads = 1` | 0.66 to 0.73 | 0.11 to 0.12 | 0.41 to 0.46 |
| one feed and `--edges 60` | 3.5 to 3.6 | 0.16 to 0.17 | 0.69 to 0.72 |

A recent build was measured twice beside libsrt, on a machine that stalled. Only the relay of 16 feeds met its aim, and only once.

| | source | relay | edge |
| --- | --- | --- | --- |
| 16 feeds | 0.73; 0.95 | 0.11; 0.17 | 0.39; 0.62 |
| the aim | 0.5 | 0.15 | 0.35 |
| one feed and 60 edges | 3.2; 2.9 | 0.18; 0.22 | 0.77; 1.04 |
| the aim | 1.0 | 0.12 | 0.5 |

[The journal](wakings-and-threads.md#what-stands-in-the-way) says what stands in the way of each.

A relay with 400 children takes 42 to 47% of a core, which is 1.8 to 1.9 times its floor (`--system lockstep --edges 2 --stand-ins 400 --segmenter device`, three runs).

## How soon a frame is written

Real, at `e1db26dd`, with `bench/playout/lateness.py scenarios/tournament.toml --set 'fault=[]'` on ten cores of a quiet machine, three times. No frame was missed.

| ms after the deadline | median | p99.9 |
| --- | --- | --- |
| 60 edges | 0.25 to 0.29 | 1.3 to 2.1 |
| 60 bare writers, which only sleep and write | 0.17 to 0.19 | 0.7 |

## A large set that starts together

Simulated, one seed each, from `scenarios/cliffs`. With five feeds, the work of sources and edges is charged, but for the clocks' solver. The aims of 8 s and 5 ms are missed at 10,000 sites, which were not run with five feeds. [The journal](lent-clocks.md#a-crowds-start) has more.

| | `many-sites-five-feeds`, with 3,000 sites | `many-sites`: 10,000 sites, one feed |
| --- | --- | --- |
| all playing after | 7.4 s | 10.5 s |
| skew: steady; of the worst frame | 2.2; 2.5 ms | 2.4; 11.7 ms |

## The wall of a large set

`node web/test/large.js build SITES`, after building the target `wall-bench`, makes up a set of 48 feeds with eight for each site and 1% of sites dead. These are CPU times for one refresh.

| | 1,000 sites | 10,000 sites |
| --- | --- | --- |
| all feeds: the node; Chromium | 109 kB in 7 to 8 ms; 42 ms | 455 kB in 53 to 73 ms; 80 ms |
| a feed that all take | 1.4 MB in 41 to 45 ms; 58 ms | 256 kB in 15 to 18 ms; 27 ms |
| 96 matches, once a second | 99 kB in 8 to 16 ms | 108 kB in 70 to 143 ms |
| `/metrics`, before gzip | 4.9 MB in 62 to 66 ms | 48 MB in 0.7 s |

## Not measured again

A thousand machines, a whole match of 90 minutes, the least latencies, the CPU's cost and the screens were last measured before many fixes.
[Those figures](results-of-518a7b6.md) are kept with their methods, and so are the targets of speed and size that they missed.

## Missed targets

| target | cause |
| --- | --- |
| the audit finds no breach | Stalling hosts, long queues, and [open bugs](../docs/known-issues.md) |
| `tournament` keeps every promise on real processes | Sixty edges share one machine, which stalls |
| no skew, wrong frame or shared number in any world | A source that is cut off knows neither the other's input nor its count |
| 97% of random worlds keep every promise | Thin lines in jitter, and a second fault |
| an edge is always back in 2 s | Its clock waits for a clear path. Behind an upload, 5 of 30 real restarts took longer, and 2.5 s at most |
