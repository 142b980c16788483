# After a restart, the RTP sequence of sound alone jumped at every frame

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-restart-rtp-keeps-jumping.py` showed it.

Older than the day's changes: once a source of sound alone has joined its stream under way, as after any restart, the edges' RTP sequence jumps after every frame, to the end of the run.
Promise: docs/redundancy.md, "Two hosts": the sequence jumps if a source loses input or restarts, not for ever after. A receiver sees 68% loss (543 datagrams, 232 jumps over 1,160 numbers).
Cause (by reading): framer.cpp:407 sets lost_video_ for the damaged first frame, and only a picture clears it (line 378). So every later frame has follows_loss (line 374),
and Marker::move_above_others leaves room for a loss at each. The same flag makes may_differ() true for good: see sound-late-standby-loses.
How often: every run, new and old program, with MP2, AAC and AC-3. With pictures there is one jump. Control passes.

**Fix.** The reading was right. In a stream without video, each cut now clears the mark of a loss, as a picture does in the others (`Framer::State::begin_frame`).

**Test.** `LumpsOfSound.SoDoesOneThatJoinedTheStreamUnderWay` fails without the fix, though it looks at spares and not at RTP. In the script the last 543 datagrams have no jump.
