# A standby that joined sound under way signed no spares

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-late-standby-loses.py` showed it.

Older than the day's changes: the mend of sound-takeover-loses (f8e5647) does not hold for a standby that started after the encoder. The leader's death still costs 0.63 s of sound.
Promise: docs/redundancy.md, "A standby with the same encoder takes over: Nothing, if the two inputs are within 200 ms".
Cause (by reading): as in sound-restart-rtp-keeps-jumping. framer.cpp:407 sets lost_video_ for the first, damaged frame and only a picture clears it (line 378),
so every frame of sound has follows_loss, may_differ() is true, and no spare is signed. LumpsOfSound starts both inputs at the stream's head, so it cannot see this.
How often: script 2 of 2 at 2fc17ad, and 4 of 4 other runs. Control passes.

**Fix.** The one in [sound-restart-rtp-keeps-jumping](sound-restart-rtp-keeps-jumping.md).

**Tests.** `LumpsOfSound.SoDoesOneThatJoinedTheStreamUnderWay` fails without the fix. It and `TheStandbySignsThoseThatADeadLeaderFailsTo` now assert that a spare was played. The script loses none of its 51 pieces.
