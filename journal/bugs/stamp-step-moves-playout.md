# A step in the stamps made a standby's frames 150 ms late

**Found** by an independent check, whose report follows. `tests/cases/sources/stamp-step-moves-playout.py` showed it.

New with the change (81b3f22): after a takeover, a step of the encoder's stamps makes every edge pause and play 150 ms later at once.
Promise: SOURCE-2 and docs/redundancy.md (inputs within 200 ms: edges see nothing); B3 by the feed's capture times.
Shows: one encoder, standby 150 ms behind, leader killed. 3 s later the stamps step on by 0.5 s while pictures keep their pace. The delay goes from 1200 to 1350 ms between two
frames (a pause of 0.19 s). The program from before stays at 1200.
Cause (by reading): publisher.cpp, shed_offset, with PastPictures::earliest_for (past_pictures.cpp). Only jumps of kMostStray (1 s) or more are left out, so a smaller step forward
passes for an input that has become faster, and the whole offset is dropped. offset_.move() is not told either.
How often: 3 of 3 now, 0 of 2 before. Control (no step) passes.
Follow-on: if the old leader is back and takes over 0.6 or 1.2 s after the step, it goes by the old offset, and five frames leave in one instant (1350 back to 1200 ms). 2 of 2 now; at 0.6 s, not before and not without the step. At 2.5 s there is no burst.

**Fix.** The reading was right. An input that becomes faster brings its pictures closer together and leaves the steps between their stamps as they were. So `PastPictures::earliest_for` now goes back only
as far as each step is the usual one, or holds pictures that were counted as lost and for which time has passed. The offset no longer moves, so there is nothing to tell the other source, and no burst when it takes over.

**Tests.** `SlowLeg.AStepInTheStampsMovesNoPlayout` fails without the fix. `NorDoesOneWhoseLegReturnsAtTheEndOfADropout` guards the old rule across a loss, and passed before too. The script has 1200 ms before and after.

**Cost.** A faster leg that returns in the very instant of a step, or of a loss that nothing counted, is not noticed, and the offset goes by 1 ms a second.

**Left.** Where pictures keep to no period, a step of up to 200 ms still passes for a faster input.
