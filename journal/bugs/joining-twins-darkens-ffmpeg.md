# RTP numbers that went round the circle left ffmpeg dark

**Found by** an independent check of outputs and viewers.

**Showed.** After a switch that joined twins, ffmpeg got 0 of 900 pictures. It now gets 900.

**Cause.** The three jumps came in three frames. ffmpeg waits 100 ms for what a jump skips, so it saw only their sum, which was a step back.

**Fix.** An output rests for 200 ms after each jump. The channel's own jumps are gone, and `RtpSeam` makes them all.

**Tests.** `matchday/joining-twins-darkens-ffmpeg`, `Cutter.NoChangeOfSizeOrPaceTurnsANumberBackAndTwinsComeToAgree`.

**Cost.** The way round takes 0.4 to 1.5 s, where it took three frames. A twin that goes alone differs from the other meanwhile. Two tests asked for the feed's count within six frames, and now allow for the rests.

**Left.** At that script's low rate, about 270 numbers come round again after 1.5 s or more.
