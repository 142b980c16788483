# A slower leg that stalled repeated pictures after a restart

**Found** by an independent check, whose report follows. `tests/cases/inputs/stalled-slow-leg-repeats-after-restart.py` shows it.

A slower leg still plays the old run's end after the new run, and then repeats 3 s of pictures, if its path stalls for over 0.5 s in the part that the faster leg missed.

**Promise.** Frames are in rising order with no repeats (FRAME-2). docs/inputs-outputs.md, Two legs: "That holds across a restart of the encoder, even one that the faster leg missed."

**How it shows.** The faster leg is out across the encoder's restart, and dies 3 s after its return. The leg that is 6 s behind stalls once for 0.7 s in the old run's end, and loses nothing. The site steps back from picture 255 to 115, and plays 91 pictures twice.

**Cause,** by reading. `Trail::lies_before` knows the old run's end only while `kinship_.broke_at(leg) <= legs_[leg].reached_at`. A mere stall sets `broke_at`, so the leg passes for one that is in the new run and ahead.

**How often.** 3 of 3, and once on raw UDP. The control, without the stall, passes. Not brought in by 4982da5, but a hole in it: the last release fails with the stall and without.

**Fix.** The cause was as reported. A leg now leaves the old run only when its stamps leap (`Kinship::leapt_at`), not when they merely come late.

**Test.** `Copies.AStallDoesNotTakeTheSlowerOutOfTheOldRun` fails without it. The script repeats no picture. The figures and the cost are in [fast-leg-held-after-restart](fast-leg-held-after-restart.md).

**Left.** By reading, a stall that also loses over 250 ms of pictures still passes for a restart.
