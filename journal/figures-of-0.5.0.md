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
