# A pipe's skip of sound alone is not counted

**Found** by an independent check, whose report follows. `tests/cases/sound/pipe-skip-of-sound-unlogged.py` shows it.

Also before: pipe-skip-unlogged is mended for pictures only. With a feed of sound alone, a pipe's skip of 3.9 s is logged as 5 frames (0 before the change).

Promise: FRAME-5; docs/inputs-outputs.md ("what still waits is skipped and logged as a gap"). `input_trouble` does give the right length.

Cause: src/os/io/pipe_queue.cpp `count_pictures` counts only `verdict.video`, and Framer::begin_frame passes the count on only at a picture. The 5 are frames blamed as "joined in mid-frame".

How often: 2 of 2 at 0918763; `control` (with pictures) logs 119.

**Fix.** The queue also counts the cuts of a stream whose tables list no video, and the framer hands the count on at the first such cut.

**Tests.** `PipeQueue.CountsTheFramesThatItSkipsOfSoundAlone` and `Radio.AndEachThatTheTransportHasCounted` fail without the fix. The script logs 189 frames, from 5.

**Cost.** None is known. The count may be a frame or two off, since a cut takes two PCRs.

**Beside it.** `pipe_queue_test` had come to count only new senders as breaks. It counts every join but `kFollows` again.
