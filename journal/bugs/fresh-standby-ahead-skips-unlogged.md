# A standby that is ahead and has just started skips seconds of pictures, and no gap is logged

**Found** by an independent check, whose report follows. `tests/cases/sources/fresh-standby-ahead-skips-unlogged.py` showed it.

**Promise.** FRAME-5 (each frame is output or logged as a gap), FRAME-9, and so the report. docs/redundancy.md: "with an input up to 6 s ahead: frames leave 4% faster"; numbers jump with no gap only "if it played every picture".

**How it shows.** One encoder; the leader's input is 4 s behind the standby's (as after any takeover by a lagging source, when the first one restarts). The standby starts, and the leader dies 2.7 s later.
The edge leaps **120 pictures and logs 1 or 2** as a gap. (Only about 40 of them were never in the standby's input.)

**Cause**, by reading. The standby has no twin until it has run for the lag. `start_after_gap` (handover.cpp) takes it for another encoder, and leaves numbers by time, not by stamps (`frames_by_stamps` allows 1 s of stray).
At the edge `pictures_before` (playout.cpp) goes by capture times as well, since the encoder's name has changed, though the stamps run on by exactly 120 pictures.

**How often.** 3 of 3 on 134f208, and once in 30 random runs (130 lost, 11 logged). `control` (the standby has run for 6 s) loses none. The last release does the same.

**Fix.** If the feed never came as far as the first picture that the standby holds, no bytes can say whether the encoder is the same. The standby still waits for a keyframe, but leaves numbers
for all the pictures that the stamps have room for, up to 10 s (`Shadow::may_be_far_ahead`).

**Test.** `InputsApart.WhatAFreshSourceThatIsAheadLeapsOverIsLogged`, which failed at every lag without the fix. The script loses 120 pictures and logs 120.

**Cost.** A second encoder whose stamps happen to be up to 10 s ahead, at a standby that has run for less than that, has the difference logged as a gap too. Nothing can tell the two cases apart.
