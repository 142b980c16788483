# The results of 518a7b6

This was the page of results until the fixes in [bugs/](bugs) outdated it. [docs/results.md](../docs/results.md) has what was measured again.

Figures are from `518a7b6` unless another commit is named. Many fixes followed it, and what each cost is in [journal/bugs](bugs). *Before* is `f0c82e3`. *Real* means
real processes on virtual machines of a shared host; nothing was run on real hardware or a real network card. [lab.md](../docs/lab.md) defines the figures.
`L` stands for `build/lockstep-lab`, and *wire* is the bytes sent for each byte of feed delivered. Simulated seeds start at 9001, or for random
worlds at 700001, and at 900001 before. A time limit ended the sweeps, so [counts differ](sweep-of-518a7b6.md).

## A thousand machines

`L field` ran `scenarios/thousand-twins.toml` once (`c98d93f`, 150 s): 474 sites of two hosts with one core each, 49 relays and two sources. Round trips
were 24 to 350 ms, the same both ways, with 2 to 5% loss. The busiest relay lost its power at 400 Mbps, the leading source was killed, and 280 hosts were cut off for 15 s.

| | sites | single hosts |
| --- | --- | --- |
| frames missed | **1 of 4,123,200** | 4,684 of 8,246,400; 352 at the worst |
| frames late | 1 | 229 |
| worst skew | 7.6 ms | 27.7 ms |

Every miss was a host that woke too late: the machines stalled for over 8 ms 18,833 times. The hosts that were cut off played again within 2 s.
The wire was 1.13, and the source sent 9.2 feeds.

## Beside SRT

`one-path` has a round trip of 380 ms, 10% loss each way and 30% bursts. Each cell is frames missed of 18,000 in real runs of seeds 1 and 2, and
the wire. Each run had a machine of its own; that of the 18 stalled 44 times. SRT is unencrypted, and its frames count however late.

| `L run`, `bench-peers` | 400 ms | 700 ms | 1,200 ms |
| --- | --- | --- | --- |
| **Lockstep** | 3, 0; 1.81 | 1, 18; 1.30 | 0, 1; 1.22 |
| SRT, FEC 10 x 5 | 1,450, 1,393; 1.45 | 352, 347; 1.46 | 6, 4; 1.47 |
| SRT, FEC 4 x 4 | 610, 627; 1.64 | 170, 162; 1.65 | 4, 2; 1.65 |
| *simulated*, missed per million over 4 to 16 seeds | 0; 1.81 | 0; 1.29 | **14**; 1.22 |
| *the same before*, over 28 | 18; 1.85 | 16; 1.40 | 0; 1.26 |
| the floor of the wire | 1.48 | 1.16 | 1.16 |

`bench/peers/plot.py` draws the whole curve, with RIST and SRT's defaults.

## Sixty edges

Simulated with `L sim scenarios/NAME.toml --seeds A-B`: missed per million, and wire. There are 16 seeds unless the row says otherwise, and 8 before.

| scenario | now | before | real: missed at the worst edge |
| --- | --- | --- | --- |
| `tournament` | 0; 1.195 | 0; 1.219 | 9, 6 |
| `tight`: 400 ms, and each relay dies | 3.6; 1.69 | 3.5; 2.23 | 2, 2 |
| `either-source`: sources half fail; 99 seeds | 0; 1.31 | 81,825; 1.30 | 3, **437**, **2,354**; again, 3, **1,615** |
| the same at 400 ms; 32 seeds | 3.2; 1.75 | 118,597; 2.00 | |
| `takeover` | 0; 1.21 | 0; 1.24 | 5, 2 |
| `blackouts`; `dropouts` | 0, **1.4**; 1.27, 1.41 | 0; 1.31, 1.51 | |
| `shared-lines` | 0.2; 1.40 | 0; 1.43 | |
| `two-lines`; 8 seeds | 0; 1.39 | 0.6; 1.39 | |
| `ten-percent`, `match-day` | 0; 1.32, 1.33 | 0; 1.35, 1.36 | |

Real runs had 8 cores, which sixty edges nearly fill. Each machine stalled for over 8 ms, 5 to 120 times, and most runs had late frames. The two bad runs
stalled over 900 times, and their emulated network fell up to 2 s behind. The worse one also recorded four damaged frames, as the lab's own sockets overflowed.
Real skew was 4 to 7 ms at p99, and 44 ms at worst. Simulated, it was 1.2 to 2.3 ms at p99, and 6.2 ms at worst.

## The least latency

Simulated. A latency holds if every edge plays 99.9% of its frames.

| | floor | now | before |
| --- | --- | --- | --- |
| `one-path` at 230 ms holds | 212 ms | in 8 seeds of 8 | 0 of 28 |
| `tight` at 300 ms; at 270 ms | 213 ms | 14 of 16; 10 of 16 | 2 of 4; 0 of 4 |
| `L worlds maps --least-latency`, over the floor: median; nine in ten | 1 | 1.38; 1.89, of 100 maps | 1.61; 2.03, of 30 |

## Hard cases

Simulated seeds of `scenarios/found` that kept every promise, in percent of 10 to 100.

| scenario | now | before |
| --- | --- | --- |
| `bloated-relay`, `sick-relay-keeps-seat`, `takeover-cut`, `thin-jitter`, `handovers`, both `restart-after` | 100 | 0 to 4 |
| `line-12-blip-small`; `cold-start-skew` | 100; 100 | 94; 82 |
| `takeover-far`, `thin-dropout` | 98 | 0 to 10 |
| `all-relays`; `source-dropout` | 90; 90 | 89; 13 |
| `crowded-death`; `download-begins` | 79; 70 | 72; 14 |
| `restart-behind-download` | 0 | 0 |

`L worlds KIND` makes worlds at random. One missed frame can break a promise. With `--input-dropouts --input-lag --recurring-content --new-routes`,
277 of 1,008 kept every promise (`0c1da5c`, seeds from 5000000). None with one encoder repeated a picture or turned a number back, but 98 breaches were early or late frames,
320 were skew, and 5 were a partial or altered frame. Of 240 later `splits` worlds with those options (`ffca60f`), 53 kept every promise, 2 had an early frame and 5 shared an RTP number;
[nearly all that failed had inputs over 200 ms apart](splits-with-lag.md). With `--slow-spells --one-way-faults --new-routes`, 363 of 450 did (`a9436cb`, 150 each of `mixed`, `ailing` and `takeover` from seed 6000101).
In 18 an edge took over 2 s to play again, and the rest only missed frames. The table is without those options.

| kind | kept every promise | before | missed per million | before |
| --- | --- | --- | --- | --- |
| `mixed` | 3,708 of 3,980 | 1,673 of 1,980 | **408** | 362 |
| `takeover` | 3,128 of 3,560 | 1,675 of 1,940 | **1,452** | 596 |
| `splits` | 3,261 of 3,350 | 476 of 950 | 173 | 265 |
| `ailing`; `hiccups` | 255 of 350; 285 of 300 | | 816; 132 | |

Two `takeover` worlds collapsed. With that mended (`cea8bba`), 1,588 of the first 1,800 keep every promise, and they miss 453 per million.

None of these worlds had an early or late frame, or broke the skew gate. With `--stepping-delays --late-wakings`, 2 of 1,370 broke it, and 6 had an early or late frame.
**Some had other wrong answers.** In `splits`, 13 left a skipped frame unlogged, 10 gave an HLS segment two numbers, and 2 reused an RTP number. So did 2 in
`takeover`, and one of those played a frame that was not the encoder's, which has since been mended. At `cea8bba`, 5 of 1,800 reused one.

## Cost

`build/bench-cost`, real, at 8 Mbps and 3% loss, three runs (`6f61fbf`). The floor is a bare sender with the same keys, timed in the same run.

| | now | before |
| --- | --- | --- |
| a relay's CPU for each child, over the floor, where the card segments | 1.6 to 1.9; on another machine, 2.4 to 3.2 | 2.2; 3.5 (`98eae78`) |
| the same where it does not | 1.1 to 1.3 | |
| a relay's CPU for 60 edges, over unencrypted libsrt's | 0.15 | 0.16 to 0.22 |
| children kept whole by a relay that holds 700, when 2,500 ask | 573 to 681 | |
| children of four relays on four cores, of 2,100 | 1,995 to 2,099 | |

## Screens

Two Chromium browsers on the `watch` page of different edges, one through nginx (`bench/screens.mjs`, `8bc3e75`), showed a picture 0.1 ms apart at
the median and 16.7 ms at p99. Neither stalled in two runs of 45 minutes. After an outage they were in step within 2.2 s.

## The audit from outside

`python3 -m audit` at `3245e7f`, with the kernel's TCP on the lines; see [promises.md](../docs/promises.md). **None of 12 runs was free of breaches**, and 1 of 7 shorter ones
at `cea8bba`. Two broke only by a frame that was late as its host stalled. Five without `--chaos` missed 502 frames of 2,635,431, and 33 at the worst edge.
A sixth, on a machine that stalled 4,036 times, missed 4,656.

| breach | seeds |
| --- | --- |
| **Four edges played a frame that was not the encoder's**, after a loss before its SRT sender that no counter showed | 708, in chaos |
| Edges played three pictures again, a second late | 708 |
| Pictures were skipped with no gap logged, or the reverse | 710, 802 |
| RTP numbers left the encoder's, and HLS lost up to 22 frames | 704, 708, 709, 711 |
| Skew of 21 and 26 ms | 706, 801 |
| A thin or starved leader cost an edge behind a long queue 13 to 42 frames | 701, 705, 706, 804 |

On 67 machines, edges with one core missed 4,998 of 1,504,642 frames, nine in ten of them as their hosts stalled. The worst missed 743, and the worst site 49. None was
wrong, 66 were late, and skew reached 29.5 ms. One edge was dark for 11 s after a restart behind a download.

## Not repeated

`L run scenarios/whole-match.toml --video` last ran its 90 minutes at `410f029`, with one source. No site missed a frame of 14,639,006; once every edge
was up to 11 ms late. Simulated with sources that half fail (`55bf0d3`), no site missed one in the first 15 minutes.

## Missed targets

| target | measured | cause |
| --- | --- | --- |
| the audit finds no breach in ten runs | above | Stalling hosts, long queues, and inputs that reach two sources differently. |
| no skew, early or late frame in any world | above | One path in heavy jitter, and opposite steps of delay. |
| no name with two pictures, and no segment with two numbers | above | A source that is cut off cannot count across an encoder's restart. |
| 97% of random worlds, with half the misses | 93% and 88% | Thin lines in jitter, and a second fault. Lines have no exact budget. |
| the hard cases in 98 or 90 seeds of 100 | above | Catching up through a queue. |
| an edge that reboots behind an upload is back in 2 s | simulated, 9 in 10; the slowest in 2.2 s | Its clock waits for a clear path. |
| `tight` holds at 270 ms; maps within 1.3 of the floor | 10 of 16 seeds; 37 of 100 maps | The floor assumes the best relay, and a death leaves the second best. |
| wire of 1.65 in `tight`, 1.19 in `tournament`, 1.80 in `one-path`, 1.35 in `two-lines` | above | Spare copies and parity. Two relays that share one code met the first, but lost frames. |
| `lowest_latency_ms` is safe, and within 15% | 5% low on one map; within 15% on 14 of 48 | Tighter factors were unsafe. |
| a relay within 1.7 of its floor, and an eighth of libsrt | above | 41 sends a second for each child, where 18 would do. |
| 16 kB for each child; the source under 5% with 400 edges | 22 kB; 8% | The source takes 7% with 60 edges too. |
| a plan costs other feeds no frame at 1,000 hosts | it arrived in 3.0 to 4.8 s, but 260,000 frames were lost; 9 with 285 hosts | Not traced. All relays shared two machines. |
| collecting takes under 2% of the feed's thread | 1.9 to 2.7%, without sockets (`7e51c37`) | Relays do not batch reports. |
| a smaller core | 40,300 lines in `src/core`, from 31,900 | Spares, plans and numbering were added. Most older rules still save frames. |
