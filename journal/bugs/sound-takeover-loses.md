# A takeover cost a feed of long sound packets half a second

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-takeover-loses.py` showed it.

With ffmpeg's sound-only AAC feed, the leader's death costs 0.3 to 0.6 s of sound at every site, though the standby has it all.

Promise: docs/redundancy.md ("A standby with the same encoder takes over: Nothing, if the two inputs are within 200 ms"; it "signs each frame that the leader fails to deliver").

How it shows: one PES every 0.32 s, the same datagrams to both sources at once, `kill -9` of the leader. One or two PES are skipped and logged as a gap, and HLS listed two gap segments (1 run looked at).
10 of 10 deaths with real ffmpeg, 3 of 3 with the script. One run with the standby's input 0.1 s later lost nothing. With short PES (MP2, Opus, `-pes_payload_size 0`) nothing is lost.

Cause (by reading, not traced): a lump's frame ends only with the next lump, and LeaderWatch::lack_of_frames() (src/core/source/leader_watch.cpp) then waits for further lumps
(`wait + usual_pause()`), so by the takeover those frames are inside kLeastTimeLeft (handover.cpp:9). No spare covered them.

**Fix.** The wait is as the report says, but spares should have covered it. There were none, since each lump came after over 250 ms of silence and so counted as following a pause, across which no landmark
or spare is made. For sound alone the stamps now tell: a silence of up to 0.5 s is no pause if its step is under one and a half times the step before (`Intake::time_sound`).

**Tests.** `LumpsOfSound.TheStandbySignsThoseThatADeadLeaderFailsTo` fails without the fix. `OneThatTheLeaderLosesUnnoticedIsNotPlayedTwiceOrOutOfTurn` is a guard. The script loses none of its 47 pieces, in one run.

**Left.** Without spares the takeover still comes too late for one or two lumps. In virtual time that was so with the standby's input 1 s behind, before this fix, which cannot help there. It was also so in the test's first form,
whose standby had its input only from 6 s on, and signed no spare in the next 10 s. Why it signed none was not traced. The test's sources now start together, as the script's do.

Both have since been traced and mended: [sound-lumps-behind-lose](sound-lumps-behind-lose.md) and [sound-late-standby-loses](sound-late-standby-loses.md).
