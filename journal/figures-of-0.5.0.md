# The figures of 0.5.0

## The problem

The page of results had grown by a row for each build, and three things had never been measured: an upgrade from 0.4.0 with many feeds on air, SRT's skew, and the released code beside 0.4.0.
This entry has every run that was made for them. None was repeated to get a better one. [The page](../docs/results.md) has the digest, and [the earlier page](results-before-0.5.0.md) is kept.

Each series had a fresh virtual machine with 32 cores of an AMD EPYC, which ran nothing else, on a shared host. 0.4.0 (`fcc50b3c`) and the new build took turns, three times. The new build's lab judged both, by `--program`.
A *stall* is a bare timer on any core that woke over 8 ms late. "Behind" means that the lab said that it had fallen behind.

## An upgrade on air

The lab had a fault for an upgrade, but counts misses only in a window after each fault, and wrong frames only for the whole run. So `bench-upgrade` asks the checker for its report at the end of each role's turn, and prints the differences.
The relays go first, 3 s apart, then the standby, the leader, and the edges 0.5 s apart. An upgrade that is refused is not tried again.

`bench-upgrade scenarios/package.toml --from OLD --to NEW --feeds N --seed S`, at `166fbaf2`. The runs of 12, 18 and 24 feeds ran at the same time, on 8, 11 and 13 cores. No run had a wrong, repeated or reordered frame.

| feeds | to | seed | missed: before; relays; standby; leader; edges; after | edges that refused, of 7 | stalls | also |
| --- | --- | --- | --- | --- | --- | --- |
| 12, of 123,648 frames | 0.4.0 | 101 | none | 0 | 0 | |
| | | 102 | 0; 14; 0; 0; 0; 0 | 1 | 3 | |
| | | 103 | none | 0 | 0 | |
| | new | 101 | none | 0 | 0 | |
| | | 102 | none | 1 | 0 | |
| | | 103 | none | 0 | 0 | |
| 18, of 147,392 | 0.4.0 | 101 | none | 0 | 0 | behind |
| | | 102 | 0; 6; 0; 0; 0; 0 | 0 | 0 | behind |
| | | 103 | none | 0 | 0 | |
| | new | 101 | none | 1 | 0 | behind |
| | | 102 | none | 0 | 0 | |
| | | 103 | none | 0 | 0 | |
| 24, of 167,552 | 0.4.0 | 101 | 0; 0; 0; 76; 6; 0 | 1 | 0 | behind |
| | | 102 | 0; 0; 0; 325; 163; 0 | 1 | 0 | behind |
| | | 103 | 0; 0; 0; 0; 85; 400 | 1 | 0 | behind |
| | new | 101 | 0; 0; 0; 0; 24; 0 | 0 | 0 | behind |
| | | 102 | 0; 0; 0; 0; 15; 0 | 0 | 0 | |
| | | 103 | 0; 0; 0; 0; 1; 0 | 0 | 0 | |
| 48, of 236,992 | 0.4.0 | 101 | 13,360; 22,572; 8,053; 12,766; 32,608; 19,769 | 1 | 0 | |
| | | 102 | 11,038; 18,216; 7,533; 12,687; 34,214; 36,153 | 2 | 0 | |
| | | 103 | 13,678; 22,571; 7,182; 10,911; 30,786; 24,489 | 4 | 0 | |
| | new | 101 | 10,848; 18,056; 5,796; 7,136; 7,221; 915 | 1 | 1 | 443 late |
| | | 102 | 29,077; 22,572; 7,182; 8,886; 16,151; 722 | 0 | 0 | 120 late |
| | | 103 | 32,712; 22,562; 7,181; 7,760; 17,014; 1,520 | 1 | 3 | behind |

With 48 feeds the phases owe 42,320; 69,828; 22,218; 22,218; 38,088 and 42,320 frames. 0.4.0 played 24 feeds whole until it was upgraded, which is the most that was tried short of all. Its limit lies between the two.
Each refusal that was read said that the edge held too few frames to play while it joined again. That is the running program's decision, so 0.4.0's.

Every one of these runs was also given `two_leaders`, from 0.4.0 to itself too. That was the checker's fault: a leader's successor stands by without a line to say so, and the old process's lead never ended. `4edfb4fd` mends it.

The whole package ran three more times at `db511870`, with a further phase of 8 s at the end.

| seed | missed, by phase | refused | stalls | breaches besides `missed` |
| --- | --- | --- | --- | --- |
| 201 | 42,307; 69,689; 21,926; 22,097; 38,088; 41,890; 40,931 | none | 21,506, behind | `false_gap` 350, `unlogged` 113, `late` 10, `out_of_order` 7, `name_reused` 4, `early` 1 |
| 202 | 17,462; 14,796; 4,504; 12,109; 35,462; 40,556; 39,175 | the leader and 2 edges | 10,299, behind | `false_gap` 539, `unlogged` 143, `out_of_order` 14, `two_leaders` 11, `name_reused` 7, `late` 1 |
| 203 | 11,078; 18,216; 5,793; 4,088; 17,696; 18,957; 10,525 | 1 edge | 0 | `late` 246, and `false_gap` 3 before any upgrade |

**The late frames are not explained.** They came in three of the four calm runs of the whole package, all in the standby's turn, and never from 0.4.0 to itself. The one that was read left 180 ms after its deadline, at the only site that takes its feed.
We guess that the new standby, which has threads, takes over feeds that the overloaded leader has shed, and goes on from that leader's late times. No log was kept.
Nor is it known why seed 203 went on missing frames. If the edge that refused was the centre's, it was left with 48 feeds on 0.4.0's one thread.

## On a host that stalled

These are of `db511870`, with seeds 201 to 203. The machine's processors waited for their host for 1, 282 and 176 s in 0.4.0's turns, and for 1,827, 875 and 184 s in the new build's, which were twice as long and much busier.

`bench-cost --input bursty --loss 0.03 --seconds 10`. *Missed* is at the worst edge and feed; for SRT it is the sum over the feeds of the worst edge's.

| case | system | % of a core: source, relay, edge | missed | skew, ms | stalls |
| --- | --- | --- | --- | --- | --- |
| `--edges 2 --feeds 16` | 0.4.0 | 33.2, 21.5, 26.3; 44.2, 28.0, 35.1; 32.0, 20.8, 25.6 | 0; 0; 0 | 1.1; 5.5; 1.3 | 0; 84; 0 |
| | new | 32.9, 12.0, 19.3; 29.7, 9.8, 17.2; 31.9, 11.1, 18.6 | 0; 0; 0 | 0.9; 3.3; 0.9 | 3; 1; 0 |
| | SRT | 44.8, 98.8, 53.7; 42.3, 91.4, 50.2; 40.5, 88.2, 47.9 | 0; 0; 11 | 43.5; 1,430; 173 | 4; 3,072; 224 |
| `--edges 60` | 0.4.0 | 7.2, 10.1, 3.7; 7.5, 11.1, 3.7; 8.5, 11.3, 4.5 | 0; 0; 1 | 1.3; 2.8; 6.7 | 5; 2; 6 |
| | new | 7.8, 10.9, 3.6; 14.9, 25.4, 22.1; 10.1, 13.1, 3.2 | 0; 100; 0 | 2.6; 27.9; 28.4, both with `late` | 3; 5,692; 2,874 |
| | SRT | 7.4, 55.4, 6.3; 2.6, 69.8, 5.7; 3.2, 78.7, 6.6 | 409; 0; 1 | 337; 36.9; 25.6 | 9,107; 27; 2 |
| `--mbps 15 --edges 1 --feeds 163` | new | 339, 32, 201; 482, 181, 424; 393, 135, 266 | 601; 282, with `late`; 4 | | 11,423; 470; 9 |

| `--edges 2 --stand-ins 400 --segmenter device` | the relay, % of a core | times its floor | children that were whole | stalls |
| --- | --- | --- | --- | --- |
| 0.4.0 | 46.7; 45.6; 43.6 | 1.98; 1.95; 1.81 | 400; 400; 400 | 0; 0; 0 |
| new | 77.7; 48.6; 51.1 | 2.50; 1.84; 1.81 | 356, with `late`; 400; 400 | 10,415; 0; 0 |

`one-path` ran for 75 s by `lockstep-lab run` and `bench-peers`, all eight cases at the same time. The three rounds had 0, about 10,100 and about 3,900 stalls.

| missed of 4,500 | at 400 ms | wire | at 1,200 ms | wire |
| --- | --- | --- | --- | --- |
| 0.4.0 | 0; 284; 87 | 1.81 to 1.82 | 0; 233, with `late`; 72 | 1.22 to 1.24 |
| new | 0; 317; 74, with `late` | 1.81 to 1.82 | 0; 223; 80 | 1.22 to 1.24 |
| SRT | 3,321; 3,347; 3,326 | 1.15 | 122; 169; 125 | 1.16 to 1.17 |
| SRT with FEC 4 x 4 | 161; 181; 156 | 1.64 | 2; 2; 2 | 1.65 |

A stall costs Lockstep frames and SRT hardly any, since an edge skips a frame that it cannot write in time, and SRT's frames count however late.

| `package`, seed | missed of 317,400 | stalls; the worst, ms | wire | skew, ms | the source's MB | breaches besides `missed` |
| --- | --- | --- | --- | --- | --- | --- |
| 201 | 167,578 | 5,707; 171 | 1.40 | 16.4 | 1,716 | `false_gap` 620, `unlogged` 240, `name_reused` 44, `late` 27, `out_of_order` 13 |
| 202 | 137,111 | 4,629; 299 | 1.72 | 19.5 | 1,618 | `false_gap` 257, `unlogged` 159, `name_reused` 31, `late` 10, `out_of_order` 7, `two_leaders` 5, `skew` 2 |
| 203 | 64,040 | 2,639; 234 | 2.42 | 10.5 | 1,787 | `name_reused` 1,408, `late` 6, `two_leaders` 2, `out_of_order` 2, `unlogged` 1 |
| 204 | 156,330 | 9,031; 184 | 1.40 | 7.7 | 1,513 | none |
| 205 | 307 | 986; 21 | 3.32 | 9.6 | 1,587 | none |

The lab fell behind in all five. It [can give such verdicts falsely](where-the-time-goes.md#one-run-with-name_reused) when it reads logs late, but that was not shown for these runs. None had `corrupt`, `partial` or `repeated`, which go by the frames' bytes.
An independent check then [provoked them again](breaches-under-stalls.md). There `name_reused` and `out_of_order` were the lab's mistakes, and `late` and `two_leaders` were true.

## The last series

At `12c30db0`, with seeds 301 to 303. The processors waited for their host for 11 s a turn at most. A few mends came after this commit, and were not timed.
To save time, `tournament --seconds 130`, `tight` and the upgrades ran at the same time, on 11, 10 and 11 cores. The rest had the machine to themselves.

Each role has its hungriest node's share of a core in %, its busiest thread's, and its MB. No run had a breach but 0.4.0's `missed` in `package`, and no frame was excused.

| scenario | build | seed | missed | skew, ms | wire | source | relay | edge | stalls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tournament`, of 468,000 | 0.4.0 | 301 | 0 | 5.5 | 1.20 | 9.9, 9, 36 | 13.4, 13, 29 | 4.4, 4, 30 | 0 |
| | | 302 | 0 | 2.9 | 1.21 | 9.5, 9, 37 | 13.2, 13, 28 | 4.3, 4, 31 | 2 |
| | | 303 | 0 | 2.6 | 1.21 | 9.1, 8, 36 | 12.4, 12, 29 | 3.9, 3, 31 | 0 |
| | new | 301 | 0 | 3.1 | 1.20 | 9.6, 9, 48 | 12.4, 12, 38 | 4.0, 3, 41 | 0 |
| | | 302 | 0 | 3.1 | 1.21 | 9.8, 9, 48 | 12.5, 12, 39 | 4.3, 4, 41 | 0 |
| | | 303 | 0 | 5.8 | 1.21 | 9.8, 9, 48 | 12.7, 13, 40 | 4.0, 3, 42 | 4 |
| `tight`, of 432,000 | 0.4.0 | 301 | 6 | 4.9 | 1.82 | 12.5, 11, 35 | 28.8, 29, 28 | 4.9, 4, 28 | 0 |
| | | 302 | 6 | 4.7 | 1.74 | 11.7, 11, 34 | 27.1, 27, 28 | 4.7, 4, 28 | 0 |
| | | 303 | 1 | 5.1 | 1.68 | 10.8, 10, 34 | 25.3, 25, 28 | 4.1, 4, 28 | 2 |
| | new | 301 | 0 | 4.7 | 1.85 | 11.7, 11, 46 | 25.6, 25, 40 | 4.3, 4, 38 | 0 |
| | | 302 | 4 | 3.2 | 1.72 | 11.9, 11, 46 | 26.2, 26, 39 | 4.6, 4, 38 | 0 |
| | | 303 | 4 | 3.6 | 1.65 | 11.6, 11, 46 | 23.3, 23, 40 | 4.4, 4, 38 | 0 |
| `package`, of 317,400 | 0.4.0 | 301 | 113,000 | 5.3 | 1.55 | 112, 85, 635 | 51, 50, 94 | 46, 41, 139 | 0 |
| | | 302 | 114,618 | 2.6 | 1.61 | 113, 87, 744 | 52, 51, 136 | 43, 40, 164 | 0 |
| | | 303 | 149,839 | 5.7 | 1.32 | 126, 92, 1,455 | 54, 53, 146 | 44, 40, 173 | 0 |
| | new | 301 | 0 | 3.0 | 3.31 | 174, 51, 1,247 | 57, 42, 471 | 72, 44, 637 | 0 |
| | | 302 | 0 | 2.1 | 3.36 | 172, 51, 1,190 | 54, 42, 456 | 73, 43, 628 | 0 |
| | | 303 | 0 | 2.1 | 3.33 | 169, 50, 1,207 | 50, 43, 423 | 72, 44, 628 | 0 |

In the new build's `package` the busiest relay sent 903, 834 and 824 Mbps.

| upgrade: feeds | to | seed | missed | edges that refused | stalls | also |
| --- | --- | --- | --- | --- | --- | --- |
| 18, of 173,712 frames | 0.4.0 | 301, 302 | none | 0 | 0 | |
| | | 303 | 253 in the edges' turn, and 321 after | 0 | 0 | |
| | new | 301 to 303 | none | 0 | 0 | |
| 24, of 197,472 | 0.4.0 | 301 | 1 in the edges' turn | 0 | 0 | `name_reused` 4,888 and `out_of_order` 2, from the leader's turn on |
| | | 302; 303 | 27; 43, in the edges' turn | 1; 1 | 0 | |
| | new | 301 to 303 | 2; 37; 24, in the edges' turn | 0 | 0; 5; 0 | behind in 302 |

0.4.0's `name_reused` was not traced. It has the shape of [the lab's wrong tie](breaches-under-stalls.md#what-the-nodes-did), but nothing stalled in that run. Nor were the misses with 24 feeds traced. Seven edges were upgraded within 3 s there, on 11 cores that also ran the servers and the lab.

| `bench-cost` | system | % of a core: source, relay, edge | MB, in the first run | missed | skew, ms | stalls |
| --- | --- | --- | --- | --- | --- | --- |
| `--edges 60` | new | 6.97, 9.62, 3.38; 6.81, 9.09, 3.28; 7.00, 9.34, 3.26 | 45, 35, 39 | none | 4.5; 3.8; 1.4 | 3; 12; 12 |
| | SRT | 2.34, 66.9, 5.55; 2.26, 64.9, 5.27; 2.51, 70.0, 5.72 | 10, 93, 10 | none | 22.7; 18.8; 24.2 | none |
| `--edges 2 --feeds 16` | new | 29.7, 11.1, 17.5; 28.0, 9.8, 16.1; 31.3, 10.6, 18.0 | 149, 69, 113 | none | 0.9; 1.0; 0.9 | none |
| | SRT | 42.4, 94.1, 51.0; 42.5, 95.2, 51.9; 42.9, 94.6, 51.4 | 154, 239, 151 | none | 19.6; 18.4; 19.5 | none |
| `--mbps 15 --edges 1 --feeds 163` | new | 386, 127, 256; 390, 130, 269; 381, 136, 273 | 1,826, 721, 1,406 | none | | none |

SRT's skew is mostly its paths' difference: it adds its latency to each path's own delay, and these have round trips of 8 to 40 ms.

## The simulated targets

At `99d5269a`, by `lockstep-lab sim`, with seeds from 5001. Some have fewer seeds than their target asks, for want of processors.

| scenario | seeds | missed | in seeds | also |
| --- | --- | --- | --- | --- |
| `arena` | 20 | 18 of 22,500 | 5001, 5006, 5009, 5010, 5011 | |
| `cliffs/one-copy` | 20 | 0 of 38,400 | | |
| `cliffs/far-ground` | 5 | 0 of 16,875 | | |
| `cliffs/far-ground-worse` | 5 | 55 of 20,250 | 5001, 5003, 5004 | |
| `cliffs/small-cores` | 5 | 30 of 15,000 | 5001, 5002, 5005 | |
| `short-pair` | 1 | 0 of 7,200 | | The standby took two feeds in the first 3 s, and none later |
| `tournament-takeover` | 3 | 0 of 151,020 | | Wire 1.93, 1.91 and 1.87 |
| `cliffs/kiosks` | 20 | 11 of 211,200 | 5002, 5012, 5016 | |
| `cliffs/third-reboots` | 5 | 0 of 220,000 | | The slowest site was back after 0.72 s |
| `cliffs/rest-8`; `rest-32` | 1 | none | | An edge sent 186; 541 messages a second |

## The package on the release's code

`0e7be4e5` and 0.4.0 in turn, once each for five seeds. No run of the release had a breach. In seed 405 the lab said that it had fallen behind, and the 16 frames were not traced.
These replace the three seeds of `12c30db0` in the results, which missed none, while 0.4.0 missed 113,000, 114,618 and 149,839.

| seed | missed of 317,400 | stalls | skew, ms | wire | the source's busiest thread, %; its MB | 0.4.0 missed |
| --- | --- | --- | --- | --- | --- | --- |
| 401 | 0 | 0 | 2.1 | 3.28 | 49; 1,188 | 101,457 |
| 402 | 0 | 0 | 1.9 | 3.48 | 52; 1,237 | 104,927 |
| 403 | 0 | 0 | 1.9 | 3.36 | 53; 1,232 | 101,517 |
| 404 | 0 | 0 | 2.1 | 3.38 | 50; 1,213 | 151,173 |
| 405 | 16 | 7 | 5.9 | 3.36 | 52; 1,260 | 100,157 |
