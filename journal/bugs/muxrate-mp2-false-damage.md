# Whole MP2 sound is skipped as damaged

**Found by** an independent check of connectors.

**How it showed.** ffmpeg sent MP2 sound alone with `-muxrate 400k` over lossless raw UDP. In 3 of 7 runs a frame was skipped as `damaged before the source`. Over RTP none of 5 failed, and with 0.3.0 one of 5.

**Cause,** by reading only: `sound_check.cpp` takes cuts that fall on PES starts by chance for the muxer's habit.

That guess was wrong.

**Cause,** traced. `Framer::note_span` takes a frame for spliced if it is longer than the last and has a silence as long in it. At 400 kbps a datagram takes 26 ms,
and a PCR that waits for the tables makes a frame of 30 ms after one of 19 ms. A few milliseconds of jitter did the rest.

**Fix.** At a constant rate the PCR counts the packets. Where the one that ends the frame comes just as foreseen, a silence is no sign of loss.

**Test.** `SoundCount.AtAConstantRateAnUnevenPcrAndTheWaitForADatagramAreNoLoss` fails on 20 of 20 seeds without it.
Eight clips from ffmpeg (MP2, AAC and AC-3, at 150 to 1,000 kbps) went through the framer in virtual time, 60 times each with 0 to 50 ms of jitter. 137 frames were damaged before, and none after.

**Cost.** None seen.
