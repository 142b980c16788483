# What a late waking should cost

Playout had one test for all outputs: past 7.5 ms, the frame was skipped. So a stall of the host took frames out of
recordings and HLS that were whole and verified a second before, and one missing frame made its whole segment a 404.

`bench/late_waking.py` freezes a real edge 40 times, for 8 to 100 ms, with an 8 Mbps feed. Frames lacking, of about
2,000, on a busy 32-core virtual machine:

| | UDP | logged as gaps | recording | SRT, 120 ms | HLS |
| --- | --- | --- | --- | --- | --- |
| f25bca8 | 120 | 120 | 120 | 120 | 1,320 |
| d3160b1, two runs | 110, 115 | 110, 115 | 0, 0 | 0, 0 | 0, 0 |

A late frame is now released all the same, and each output decides. That split playout's memory in two. The rules
against repeats must go by what was released, or a recording gets a late picture again under the next epoch's number.
My first version made every rule go by that, which was wrong: in takeover world 20029 another encoder's keyframe was
late, and UDP then got the pictures after it. That rule goes by what was in time (00e537d).

## Outputs that leave early
Three ways were weighed, and only the last was built.

- Release everything at the earliest output's time, and let the others wait in their queues. They would lose the frames
  that come in between, and the second playout thread.
- Feed early outputs from the cues. Cues stop at a hole until its deadline, so one missing frame would cost many.
- A `Playout` for each shift. It reuses every rule, and no output bears on another.

`bench/decoders_in_step.py` compares GStreamer decoders that start at different times. Medians of five runs, in ms from
the first decoder, which has RTP, a jitter buffer of 50 ms and `offset=-50ms`:

| the same at another edge | 200 ms, `offset=-200ms` | 200 ms, not trimmed | raw UDP |
| --- | --- | --- | --- |
| 0.0 | 0.0 | 150.0 to 150.1 | 101 to 161, and wandering |

With `openh264dec` for `avdec_h264`, some decoders were a whole frame off and some showed nothing. I suspected the jitter
buffer, and fixed the pipeline's latency, which changed nothing. With no decoder at all the fault was gone.

## SRT and a burst of 170 frames
The audit once saw an SRT output drop 80 frames of such a burst. Six bursts into three SRT outputs lost nothing here,
even at f25bca8, until the edge shared its core with 40 busy programs. So the burst was not the cause, only the moment
at which the output had most to wait for: libsrt's threads, at ordinary priority. Frames dropped of 3,060, one run each:

| f25bca8 | waiting for the whole latency, not half (c5d3f50) | and the library's threads at the output's priority (00e537d) |
| --- | --- | --- |
| 5 | 2 | 0 |

The counts are small, and the loss of 80 was never reproduced.

## Late wakings on a host that hardly stalled
`one-path` missed 6 or 7 frames of 18,000 on real processes, once where the worst stall was 5 ms. A probe in the write showed why: the
window was 2.0 ms for every frame. One link of 380 ms gives the clock a stated deviation of 11 ms, and the window was
[narrowed by that](clock-under-queues.md#lateness-counts-towards-skew). Of 12 misses, 9 were under 7.5 ms late. It was no regression: f25bca8 has the
same rule, and had been lucky. No frame came near its deadline, so heavy work and late reading, which I also suspected, played no part there.

The narrow window was made for a frame that came late after an outage, where one more skip costs little. In an unbroken run a skip spoils up to
a second of pictures. So `655a757` gave a frame that follows on the whole window.

A review showed that this can break the skew gate. We stalled the edges of `firewalled`, which are up to 11 ms apart, for 6 to 7.5 ms ten times a second. Simulated, over 24 seeds:

| window of a frame that follows on | worst skew, ms | frames missed |
| --- | --- | --- |
| always 7.5 ms | **16.88** | 12 |
| 16.7 ms less twice the clock's error, at least 5 | 15.83 | 1,678 |
| as any other frame's, but at least 5 ms | 16.42 | 853 |

The gate comes before missed frames, so we took the last. An edge with one long link then has 5 ms, and one with a good clock has nearly all 7.5.

That narrows the breach and does not end it: seeds 32, 37 and 63 of 72 still reach 16.9 to 17.3 ms, as they do with the rule of `f25bca8`. These edges state less error than they
have, since they cannot see how uneven their paths are. Counting half of the stated error, and not a third, left one seed of 67 and missed over three times as many frames.

Reading the second thread found more, all mended in the same commit:

| fault | now |
| --- | --- |
| The threads shared a processor in 23% of samples with two processors, and 5% with eight | The second is pinned, and the first keeps off it |
| Each turn took the cues back, and both threads took one lock | A list is swapped in one atomic step, which fails if the other thread has moved |
| Cues ended at a hole, a damaged frame or a new epoch | One list decides what leaves, for both threads; gaps are logged afterwards |
| The port was read at one guessed moment, and only after a frame that was played | It is read within 1 ms while the next frame is lacking |
| A frame that came in time but was read late was "not received in time" | Its arrival time decides, and recordings get it |

| frames missed | f25bca8 | before | after |
| --- | --- | --- | --- |
| `one-path`, of 18,000: seeds 3, 4 and 5, all nine runs at once on a busy machine whose worst stall was 17 ms | 2, 6, 9 | 6, 6, 12 | 0, 0, 0 |
| `bench/hold_up.py`, 12 edges, 7,200 stops of 20 ms, of 43,200, on a quiet machine | | 5 | 2, and one left 20 ms late |
| the same with 6 edges and 3,270 stops, of 19,800, on the busy one | | 3 | 0 |
| simulated `one-path` at 400 ms, 32 seeds | | 18 | 18 |
| simulated `mixed`, 240 worlds (worlds with every promise kept) | | 415 (217) | 399 (220) |
| simulated `takeover`, 200 worlds | | 1,707 (168) | 1,789 (167) |

The counts under `hold_up.py` are small. What is left is about what stops inside the write should cost, but I did not trace them. An edge's
CPU stayed at 2.9% of a core.

## Winning back the window
An independent check found that 250 of 263 skipped frames were under 7.5 ms late. By then a frame's window was 8.35 ms less the clock's stated error *E*, and at least 4.

**Why a small set states so much.** *E* is three standard deviations, and a path is taken to be uneven by 3% of its round trip. Loops in the mesh show how uneven
the paths really are, but a set of six nodes has few of them, so the guess prevails. Three edges 100 ms apart state about 3.5 ms where they are 0.3 ms apart. No packet
could show them otherwise, so the stated error stays.

What was too cautious was the sum. It gave each edge half of the gate, but no edge is ever early, so of any two only one's lateness counts. Every edge was stalled
for 4 to 9 ms ten times a second (simulated):

| window, at most 7.5 ms and at least 4 | `firewalled`, 72 seeds: missed; worst skew, ms | three edges, 40 seeds: missed | `tournament`, 4 seeds |
| --- | --- | --- | --- |
| 8.35 - *E* | 33,732; 15.5 | 417 | 480 |
| 16.7 - hypot(*E*, 8.35), as for independent errors | 3,854 against 18,743 on 40 seeds; **17.2** | 63 | |
| the less of that and 16.7 - 2*E* | 11,356; **17.4** | | |
| **16.7 - 3*E*** | 23,111; 15.6 | 188 | 264 |

I had expected the second to hold, but among thousands of edges some are off by more than three of their deviations. The gate comes first, so we took the last. The factor was chosen on these seeds.

A frame was also charged 2 ns a byte for its write, where it takes about 0.5 with offload and 3.6 without. Each output now measures that, and the host takes it off the cue.

## A decoder that would rather have it late
`late=40ms` lets one UDP or RTP output take a frame that the host woke too late for. The edge's own gap stands, since the site was not on time, and the output's
delivery is recorded as not taken. We did not add a third fate to the record: every sum in the report would then have needed a column that is neither played nor missed.

## Against the floor
`bench/playout/lateness.py`, real, on ten cores of a quiet machine. Three runs of each, alternately; one of the older build's met a stall of the machine.

| | e880e01 | e1db26dd | target |
| --- | --- | --- | --- |
| two edges: a write's start over the thread's waking, at p99 | 4.6, 4.3, 5.0 | 1.07, 1.59, 1.05 | 1.3 |
| two edges: written, over bare writers, at p99.9 | 4.0, 2.4, 3.6 | 1.07, 1.86, 1.31 | |
| `tournament`: the same | 4.8, 5.2, 5.4 | 2.0, 1.9, 3.0 | 1.5 |
| two edges, with all cores taken for up to 9 ms about 15 times a second: frames skipped / over 7.5 ms late | 52/7, 44/6, 56/6 | 59/10, 50/7, 37/2 | 1.2 |
| wake-ups a second | 311 to 323 | 316 to 327 | 130 |

In `tournament` the write starts within 6% of the waking, so what is left is 60 whole turns queueing for ten cores, which edges on hosts of their own do not share.
The new window did nothing for the two edges, so their stated error must be over 4.2 ms. Both are in one region, whose error against the source's cannot part them.
An error that is stated against the other edges alone has not been tried. Nor have fewer wake-ups: the tick is 100 of them, and the two playout threads need 120.

## An error that all edges share
When every edge is in one region, the solver now tells each how much of its unevenness lies on the links that leave the region, and the window leaves that out.
The stated error is unchanged. Three edges were stalled for 4 to 9 ms ten times a second, in 30 simulated seeds of 1,080 frames:

| | missed before | after | worst skew before, ms | after |
| --- | --- | --- | --- | --- |
| no relay, 150 ms from the source | 548 | 447 | 5.3 | 6.8 |
| one relay in the region | 572 | 61 | 4.8 | 8.3 |
| two, 300 ms from the source | 592 | 63 | 5.1 | 8.4 |

Stalls of over 7.5 ms at a deadline should cost about 70 (calculated), so the last two rows are at the floor. With no relay, each edge's own long link still counts against it.
Six edges behind NAT, on paths that are up to 10% uneven, were at most 10.5 ms apart in 48 seeds. Sets with edges in several regions gain nothing.
