# Short dropouts of a feed of sound are billed as played time

**Found by** an independent check of connectors. 0.3.0 has it too.

**How it showed.** Sound alone came at a constant rate by RTP, with eight dropouts of 0.3 s. The report counted their frames, but gave five or six of the gaps no time.

**Causes.** There were two.

1. The frame before the loss had a span up to the next frame that came, and the edge booked that as played.
2. If the silence had ended that frame, the packets up to the next PCR made a frame of their own, dated after the dropout. The lost frames are counted at that PCR, so they were
   placed in the few milliseconds between the two.

**Fix.** The framer divides the span among the frame and those that are lost after it. After a dropout of under half a second, the remains are dated as the first frame that was lost.
A longer dropout is a stall, as before.

**Tests.** `Dropout.TakesItsTimeFromTheFrameBeforeIt` and `Dropout.HasItsTimeThoughTheSilenceHasEndedThatFrame`, and `account/short-dropouts-billed-as-played.py`.

**Cost.** Those remains, under 20 ms of the stream, have up to half a second less to reach the edges. At a latency that short they are skipped and logged. That was not measured.

**What failed.** With only the first cause mended, six of the eight gaps still had no time.
