# A pipe's skip of sound alone is not counted (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/pipe-skip-of-sound-unlogged.py` shows it, as an expected failure.

Also before: pipe-skip-unlogged is mended for pictures only. With a feed of sound alone, a pipe's skip of 3.9 s is logged as 5 frames (0 before the change).

Promise: FRAME-5; docs/inputs-outputs.md ("what still waits is skipped and logged as a gap"). `input_trouble` does give the right length.

Cause: src/os/io/pipe_queue.cpp `count_pictures` counts only `verdict.video`, and Framer::begin_frame passes the count on only at a picture. The 5 are frames blamed as "joined in mid-frame".

How often: 2 of 2 at 0918763; `control` (with pictures) logs 119.
