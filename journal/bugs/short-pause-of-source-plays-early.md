# A source's pause of under 0.1 s puts every site early for longer than the stated 0.4 s (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/hosts/short-pause-of-source-plays-early.py` shows it, as an expected failure.

**Promise.** docs/limits.md (a8cb01d): "frames are off for up to 0.4 s. The same goes for a source's jump of under 0.1 s". CLOCK-12, B3. Low harm. Script: hosts/short-pause-of-source-plays-early.py.

**How it shows.** A lone source whose only relay is 190 to 260 ms away stands still for 30 to 100 ms. **28 to 49 frames (0.5 to 0.8 s) leave early** by the whole pause. Once, on lossy paths and 13 s after a jump of 80 ms, 133 frames, by up to 159 ms.
Pauses of 0.15 to 12 s, and jumps forward of 30 ms to 30 s, put no frame off.

**Cause**, by reading. clock_check.cpp takes only a gain over `kLeap` (100 ms) for a sign, so the source signs by the wrong clock until its ordinary probes refute it, which takes several round trips.

**How often.** 17 of 17 pauses with one source, on a8cb01d; with a standby 18 to 24 frames. `control` (the clocks run on) has none off.
