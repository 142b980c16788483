# Whole MP2 sound is skipped as damaged

**Found by** an independent check of connectors.

**How it showed.** ffmpeg sent MP2 sound alone with `-muxrate 400k` over lossless raw UDP. In 3 of 7 runs a frame was skipped as `damaged before the source`. Over RTP none of 5 failed, and with 0.3.0 one of 5.

**Cause,** by reading only: `sound_check.cpp` takes cuts that fall on PES starts by chance for the muxer's habit.

**Not fixed, and not tried.**
