# When the lead returns from a lagging standby that never sent a picture, seconds are lost with no gap (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/lead-back-after-cut-skips-unlogged.py` shows it, as an expected failure.

**Promise.** FRAME-5 (each frame is output or logged as a gap), and so the report. NEW-38 (at most 12 frames).

**How it shows.** One encoder, the standby's input 4 s behind. The leader is cut off for 3.3 s; the standby takes over at 271 and waits for its input; the cut heals and the old leader follows; then the standby is killed (a cut does the same).
The first source leads "from frame 271", and within 0.1 s "from frame 398: a node holds a newer record". The edge leaps **112 to 114 pictures and logs 0** (once 99). With an 8 s lag, in a random run: 252 lost, 21 logged.

**Cause**, by reading. `Source::follow` forgets its own frames from 271 on, and the waiting leader's beacon has `next_frame` 271, so the next handover gives number 271 to a picture 3.8 s later, leaving no numbers for those between.
`GapLog::note_change_of_epoch` can log the unshown pictures only under numbers that the edge held, and it held none. The later jump to 398 is the next picture, so that logs nothing either.

**How often.** 4 of 4 on 134f208 (lags of 4 and 6 s; 0 logged in three). `control` (the standby lives) loses none.
