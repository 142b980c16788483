# A lagging standby that restarted around the leader's death had its whole lag logged as a gap

**Found** by an independent check, whose report follows. `tests/cases/sources/restart-while-behind-logs-false-gap.py` showed it.

Also before, but worse with the change (120 false, was 37): a lagging standby that starts afresh around the leader's death makes every site log the whole lag as lost frames, though they played them.

Promise: `gap log` (docs/promises.md: each frame is output or logged as a gap, once), FRAME-5, SOURCE-8.

How it shows: one encoder, the standby's input is 4 s behind. The leader is killed and the standby restarts 2 s later. 31 pictures are not played, and **151** are logged as gaps: 120 too many, which is the lag.
The edge is also dark for 5.07 s, a keyframe's wait more than the lag.

Cause (by reading): with no bytes to compare, `take_lead` sets `needs_keyframe` by `has_other_stamps`. `start_after_gap` has set `is_behind` and `unseen_since`. `Publisher::join_on` returns early on `needs_keyframe`,
so `count_unseen` leaves numbers for all the time waited, although the wait was made on the belief that the encoder is the same and the stamps join on exactly.

How often: every run. Control: no restart, 0 and 0.

**Fix.** Stamps that join on prove nothing, since another encoder's pass through the same values. But the dead leader's last beacon has a landmark, the hash of one of its last frames.
If the input brings that frame, the encoder is the same: the new leader needs no keyframe, and counts by stamps.

**Test.** `InputsApart.ALaggingSourceThatStartsAfterTheLeadersDeathHasOnlyWhatIsLostLogged` fails without the fix at every lag. At 4 s it failed with the first version too, which looked for the landmark
only if the input had yet to catch up at the takeover. The script loses 24 pictures and logs 24.

**Left.** Up to a second after the last beacon is still passed over, and logged, since edges may have had it. If that beacon has no landmark, the wait is logged as before.
