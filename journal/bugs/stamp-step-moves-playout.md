# A step in the stamps makes a standby's frames 150 ms late (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/stamp-step-moves-playout.py` shows it, as an expected failure.

New with the change (81b3f22): after a takeover, a step of the encoder's stamps makes every edge pause and play 150 ms later at once.
Promise: SOURCE-2 and docs/redundancy.md (inputs within 200 ms: edges see nothing); B3 by the feed's capture times.
Shows: one encoder, standby 150 ms behind, leader killed. 3 s later the stamps step on by 0.5 s while pictures keep their pace. The delay goes from 1200 to 1350 ms between two
frames (a pause of 0.19 s). The program from before stays at 1200.
Cause (by reading): publisher.cpp, shed_offset, with PastPictures::earliest_for (past_pictures.cpp). Only jumps of kMostStray (1 s) or more are left out, so a smaller step forward
passes for an input that has become faster, and the whole offset is dropped. offset_.move() is not told either.
How often: 3 of 3 now, 0 of 2 before. Control (no step) passes.
Follow-on: if the old leader is back and takes over 0.6 or 1.2 s after the step, it goes by the old offset, and five frames leave in one instant (1350 back to 1200 ms). 2 of 2 now; at 0.6 s, not before and not without the step. At 2.5 s there is no burst.
