# A lost full datagram of sound is still logged as several frames (open)

**Found** by an independent check, whose report follows. `cases/sound-false-gap-full-datagram.py` shows it.

R, not mended by 2d28d6c (the 18:40 program logs 0): sound-false-gap still shows with datagrams of the usual 1,316 bytes. 3 are lost, every frame plays, and 8 frames are logged as gaps.
Promise: FRAME-5, FRAME-8. The script is cases/sound-false-gap.py with 1316 in place of 564. With 564 bytes and AAC at 128k it shows too (5 logged).
Cause (by reading): SoundCount::fit_to_hole (sound_count.cpp:41). A lost datagram counts as at least 1,316 bytes (legs.cpp:73), it is divided by the smallest of the last 64 frames (about 750 after any pause), and one more is allowed.
Real losses are overcounted too: one lost lump was logged as 7.
How often: script 2 of 2, and 5 of 5 variants. Control passes.

No fix has been tried.
