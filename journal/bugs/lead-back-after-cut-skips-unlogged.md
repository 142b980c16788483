# When the lead returns from a lagging standby that never sent a picture, seconds are lost with no gap

**Found** by an independent check, whose report follows. `tests/cases/sources/lead-back-after-cut-skips-unlogged.py` showed it.

**Promise.** FRAME-5 (each frame is output or logged as a gap), and so the report. NEW-38 (at most 12 frames).

**How it shows.** One encoder, the standby's input 4 s behind. The leader is cut off for 3.3 s; the standby takes over at 271 and waits for its input; the cut heals and the old leader follows; then the standby is killed (a cut does the same).
The first source leads "from frame 271", and within 0.1 s "from frame 398: a node holds a newer record". The edge leaps **112 to 114 pictures and logs 0** (once 99). With an 8 s lag, in a random run: 252 lost, 21 logged.

**Cause**, by reading. `Source::follow` forgets its own frames from 271 on, and the waiting leader's beacon has `next_frame` 271, so the next handover gives number 271 to a picture 3.8 s later, leaving no numbers for those between.
`GapLog::note_change_of_epoch` can log the unshown pictures only under numbers that the edge held, and it held none. The later jump to 398 is the next picture, so that logs nothing either.

**How often.** 4 of 4 on 134f208 (lags of 4 and 6 s; 0 logged in three). `control` (the standby lives) loses none.

**Fix.** The rule in [lagging-takeover-rtp-jumps](lagging-takeover-rtp-jumps.md): a waiting leader's beacon says that numbers have been left only until the last source's newest picture (`unseen_since`).
Its successor counts from there, by stamps.

**Test.** `InputsApart.ALeaderThatDiesWaitingLeavesNoPictureUnlogged`, which failed at every lag without the fix. The script loses 109 pictures and logs 109.

**Left.** The pictures are still lost: they were overdue by the first source's times when it led again.
