# A source's pause of under 0.1 s puts every site early for longer than the stated 0.4 s

**Found** by an independent check, whose report follows. `tests/cases/sources/short-pause-of-source-plays-early.py` shows it.

**Promise.** docs/limits.md (a8cb01d): "frames are off for up to 0.4 s. The same goes for a source's jump of under 0.1 s". CLOCK-12, B3. Low harm. Script: hosts/short-pause-of-source-plays-early.py.

**How it shows.** A lone source whose only relay is 190 to 260 ms away stands still for 30 to 100 ms. **28 to 49 frames (0.5 to 0.8 s) leave early** by the whole pause. Once, on lossy paths and 13 s after a jump of 80 ms, 133 frames, by up to 159 ms.
Pauses of 0.15 to 12 s, and jumps forward of 30 ms to 30 s, put no frame off.

**Cause**, by reading. clock_check.cpp takes only a gain over `kLeap` (100 ms) for a sign, so the source signs by the wrong clock until its ordinary probes refute it, which takes several round trips.

**How often.** 17 of 17 pauses with one source, on a8cb01d; with a standby 18 to 24 frames. `control` (the clocks run on) has none off.

## The fix

The reading was right, and jumps forward of under 0.1 s did the same in virtual time, which the report had not seen. The limit of 0.1 s was set for the worst encoder and applied to all.

Now a sign is a picture that strays from its encoder's line, either way, by 6 ms more than that encoder has lately moved the line itself. What it has moved is forgotten at 1 ms a second.
The old limit remains as the most, and holds for the first 4 s of a line and for a clock that is not sure, which no peer could bear out.

Two more rules had to follow:

- A peer bore out any clock within 25 ms, even by an exchange that made the node doubt itself. Such an exchange is now an answer against.
- A refuted leader that was under 12 ms off slewed back at 1 ms a second, and signed wrong times meanwhile. From 6 ms it steps.

**Tests.** `ShortJump.*` runs whole nodes, and `CheckedClock.ASteadyEncoderShowsAShortJumpEitherWay` the class. The script now has no frame over 2 ms off.
Simulated at 50 fps, for a lone source 200 ms from its peers, as frames off and frames missed. The first column's faults came 3 s earlier in the run.

| fault | before | after |
| --- | --- | --- |
| a standstill of 10 ms | 113, 0 | 0, 0 |
| of 15 to 60 ms | 63, 0 | 0, 0 |
| of 80 or 100 ms | 63, 0 | 0, 1 or 2 |
| of 120 ms | 4, 1 | 0, 9 |
| a jump forward of 10 to 80 ms | 22 to 161, 0 | 0, 0 |

With a standby none is missed or off.

**Cost.** The missed frames above: two round trips of 0.4 s leave too little of the latency. And when a steady encoder's own delay steps by over 6 ms, frames wait for one round trip
to the nearest relay or edge, or for 2 s if none answers. A minute of `ffmpeg -re` with x264 on a busy machine gave one sign, of 292 ms, which the old rule would have taken too.

**Left.** A jump that is smaller than the encoder's own recent movement still gives no sign. In the first seconds of a set, before a solution has shown how uneven each path is,
peers bear out a jump of 20 ms: 47 frames were off.
