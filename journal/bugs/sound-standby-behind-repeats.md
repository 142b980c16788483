# With sound alone, a lagging standby plays a second again (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/sound-standby-behind-repeats.py` shows it, as an expected failure.

With a sound-only feed, a standby whose input is 1 s behind replays a second of sound at every site when it takes over.

Promise: B2, FRAME-1, FRAME-11; docs/redundancy.md ("an input up to 10 s behind: they pause for the difference"). It is W2 `standby-behind-repeats`, mended for pictures only.

How it shows: MP2 sound only, RTP to two sources, the standby 1 s later (RIST's default buffer). Kill the leader, or just cut its input: 21 PES (1.0 s) play again under
new numbers, with no log line. 4 runs of 4; with AAC 1 and 4 PES again (2 of 2). With the standby 0.1 s behind it passes, and so do H.264 and AV1 at 1 s.

Cause (by reading): src/core/ts/picture_stamp.h:13 picture_stamp() gives a stamp only for video. So nothing that guards a takeover applies to sound:
handover.cpp (`published`, frames_by_stamps), shadow.cpp newest_picture(), and the edge's PlayedPictures::place_of() (played_pictures.cpp:28).
