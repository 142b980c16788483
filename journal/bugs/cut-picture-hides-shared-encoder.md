# One shortened frame passed for another encoder, and pictures played twice

**Found** by an independent check, whose report follows. `tests/cases/sources/cut-picture-hides-shared-encoder.py` showed it.

90 pictures play twice, and 88 lost ones are not logged.
Promise: B2, FRAME-2, FRAME-5; docs/redundancy.md ("further ahead ... log what the time stamps leap over, up to 10 s").
Shows: one CBR encoder, standby 8 s ahead. The leader's input drops out for 1.5 s from within the padding after a picture (as most dropouts of a CBR
stream will). The standby cuts in; 268 pictures are passed over and 29 logged. When the standby is killed 4 s later, edges go back from picture 779 to 540.
Cause (by reading): the leader's last frame lacks only padding, so it is not flawed, but its hash differs. shadow.cpp:109 (compare_with_past_input) takes that one
frame as kOtherAtSameStamp, over seconds of matches. may_be_far_ahead (shadow.cpp:141) is then false, so too few numbers are left. The old leader reads
those numbers as another encoder (was_cut_over_from_own, shadow.cpp:150), does not wait, and sends what has been played.
How often: 3 of 3 now, 2 of 2 before. Control (the dropout begins between two frames): passes 2 of 2 now, fails before.
Also shows when the lagging source has earlier followed and matched the other (90 twice, now and before; its control passes now).

**Fix.** The reading was right. One rule for this and [standby-dropout-hides-shared-encoder](standby-dropout-hides-shared-encoder.md), whichever side is ahead (`Shadow::note_unmatched`): other bytes
tell two encoders apart only where both sides have a whole picture at that stamp, and only three times in a row. A loss that nothing shows changes a frame or two, and another encoder changes them all.
The same mistake was made with frames that the other side had marked as damaged.

To compare only the pictures' first packets, or only their own PID, was considered. Two encoders with the same settings can have those in common, and would never be told apart.

**Tests.** `ShadowAcrossLag.NorDoFramesThatLackTheirEndsUnnoticed` and `NorDoDamagedOnes` fail without the fix. In the script no picture plays twice, and all 268 that are passed over are logged.

**Cost.** Another encoder is known two pictures later.
