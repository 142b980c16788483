# A takeover costs a feed of long sound packets half a second (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/sound-takeover-loses.py` shows it, as an expected failure.

With ffmpeg's sound-only AAC feed, the leader's death costs 0.3 to 0.6 s of sound at every site, though the standby has it all.

Promise: docs/redundancy.md ("A standby with the same encoder takes over: Nothing, if the two inputs are within 200 ms"; it "signs each frame that the leader fails to deliver").

How it shows: one PES every 0.32 s, the same datagrams to both sources at once, `kill -9` of the leader. One or two PES are skipped and logged as a gap, and HLS listed two gap segments (1 run looked at).
10 of 10 deaths with real ffmpeg, 3 of 3 with the script. One run with the standby's input 0.1 s later lost nothing. With short PES (MP2, Opus, `-pes_payload_size 0`) nothing is lost.

Cause (by reading, not traced): a lump's frame ends only with the next lump, and LeaderWatch::lack_of_frames() (src/core/source/leader_watch.cpp) then waits for further lumps
(`wait + usual_pause()`), so by the takeover those frames are inside kLeastTimeLeft (handover.cpp:9). No spare covered them.
