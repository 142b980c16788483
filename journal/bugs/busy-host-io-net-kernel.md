# Tests of inputs and outputs blamed the product for a busy host

**Found** by CI, whose host took 16% of the processors' time, and then by running the io, net and kernel tests while each processor, or all
at once, was stalled for 22 to 30% of the time. Only tests changed.

| test | cause | now |
| --- | --- | --- |
| `Nodes.EveryOutput` | It wanted half of the frames, whatever was excused. A paced output has one thread, and under TSan it lost more than that in stalls that the witness saw. CI's log fits this, but was cut too short to prove it | What is absent must be excused, as before, and one frame at least must come. A frame that is out of order, or followed by wrong bytes, is no longer taken for absent |
| the same, and the next two | The test's encoder slept for a span after each frame, so it fell behind, and the judge was not told | It keeps to a schedule, and tells the judge when it was held up. Its frames are made before the warm-up |
| `Nodes.AnOffset` | It took ten frames to last less than the offset, which is false once the encoder is held up. It also needed four given datagrams together, and one of the last twelve frames | A frame is left out if the measured hold-up and stall reach the offset. Each pair is compared by itself. The feed goes on until a later frame has come |
| `Nodes.StallsCostOnly` | A freeze of at most 100 ms seems to have lasted over a second, and SRT and RIST can wait for 500 ms | If a freeze or a stall was measured at 400 ms, that one figure is skipped |
| `Twins` | GStreamer dropped datagrams that were 13 places out of order, since its own limit had sunk to ten. A stall of one tap makes those | `max-misorder-time=0` gives it a fixed limit. The comparisons are unchanged |
| two `Pacing` tests | By reading: the output's thread had 100 or 200 ms to start and take the frame | They wait for it, and the frame is due a second later |

**Figures**, on four cores. `Twins` failed 2 of 6 runs, and 4 of 4 beside other tests, and afterwards 0 of 16. `AnOffset` failed 3 of 24 and `EveryOutput`
12 of 32 (TSan, eight at once, beside a build). Afterwards, three at once under TSan, those four tests failed 0 of 32 runs with each processor stalled by itself.
With all stalled together for 30% of the time they failed 3 of 16, as below.

**They still fail** on a quiet machine if the edge alone is frozen for 60 ms (`EveryOutput`), if the offset is 100 ms (`AnOffset`), or if SRT's latency
is 40 ms (`StallsCostOnly`).

**Not mended.** Each was seen once.

- In `Twins`, the standby took the lead just as the input began, so the kill was no takeover.
- In `EveryOutput`, the edge had no word from the source for over two seconds, and logged that gap. The four cores were probably overloaded.
- In `AnOffset`, the recording did not end with the frames that follow the first 48, after a pause of the encoder. It is now judged on the 48, as it was before.
- In `StallsCostOnly`, six at once, the SRT and RIST outputs skipped and logged up to three frames. Their threads seem to have stood for 400 ms.

**Wrong guesses.** That the decoder's framer lost frames, and that the warm-up's tables were taken for a later frame's.
