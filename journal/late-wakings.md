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
