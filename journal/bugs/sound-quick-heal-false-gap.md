# A cut that heals just after a takeover of sound logs a false gap

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-quick-heal-false-gap.py` shows it.

R, NEW WITH THE CHANGE (ef0472b; without it the script loses 9 pieces, so it is the lesser harm): a cut that heals within 0.25 s of a lagging standby's takeover logs 6 frames as a gap, though every piece played once.
Promise: FRAME-5. Shows: AAC alone, standby 2 s behind. The edge logs "skipped frames 32 to 37: another source had used its number", and its output is whole. The standby led from 32.
Cause: not traced. The entry comes from GapLog::log_as_used (gap_log.cpp:72), which takes the overlap of the two epochs for frames that were not shown.
How often: script 3 of 3; 4 of 4 variants; 4 plain timed cuts showed the same figures. MP2 (7 runs) and video (2) log nothing. Control passes. Load average 60 to 100.

No fix has been tried.

**Traced.** Without pictures, `Playout::pictures_before` counts by capture times, so it takes the pause for the lagging standby for frames that were not shown.

**Tried, and not landed in time.** Bounding that time by the step between the two frames' PCRs, where the encoder is the same. The script then logged 0 frames (one run), and so did a simulation with lumps of 320 ms that had logged 6.

**Mended** by that change. The test is `SoundBehind.ACutThatHealsJustAfterTheTakeoverLogsNoGap`. It heals within 150 ms; at 400 ms a simulated cut still loses 11 pieces of sound, as it did before.
