# A standby a second behind took over too late for two lumps of sound

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-lumps-behind-lose.py` showed it.

New with [stamps for sound](sound-standby-behind-repeats.md): AAC in ffmpeg's lumps, standby 1 s behind (RIST's default), leader killed: 0.63 s of sound is lost (before: 0 lost, 3 pieces repeated).
Promise: docs/redundancy.md, "an input up to 10 s behind: they pause for the difference".
Shows: the standby leads 2.3 s after the kill, and edges log its first two frames as a gap. A lag of 2 s loses nothing.
Cause: not traced. Likely the wait in lack_of_frames (leader_watch.cpp:134), which starts once the input has caught up and adds usual_pause(), makes the
first two lumps overdue. LumpsOfSound tries only lags within 100 ms, and SoundAlone only periods up to 240 ms, so no test has both.
How often: script 2 of 2 at 2fc17ad; 8 of 9 other runs. Control passes.

**Fix.** The guess was right. The wait began when the input had caught up, though the leader had by then been silent for the whole lag. For sound alone that comes in lumps and is far behind, the lag now counts towards the wait,
which is never under 260 ms (`LeaderWatch::lack_of_frames`).

Leaving out only `usual_pause()` was tried first. It still lost one lump at lags of 0.8 to 1.3 s.

**Test.** `LumpsOfSound.AStandbyThatIsBehindTakesOverInTimeForThemAll` failed with that first attempt, and was not run on the code before it. The script loses nothing, nor do its variants at lags of 0.6, 0.8 and 1.3 s, or with AC-3 (one run each).

**Cost.** Such a standby takes the lead up to 0.7 s sooner from a leader that has only stalled.

**Other faults,** with the standby 1 s behind, one run each on real processes. With AAC, a restart of the leader lost 4 lumps before and none now, and a stall of 1.5 s lost 3 and now none.
These lose as much as before, and log it: a cut of 1.4 s (1 lump; with MP2, 24 pieces against 25), a loss of the leader's input for 0.7 s (all of it), and the stall with MP2 (8 pieces).
