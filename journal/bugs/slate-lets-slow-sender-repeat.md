# After a slate, a slower sender's old pictures play again

**Found** by an independent check, whose report follows. `tests/cases/inputs/slate-lets-slow-sender-repeat.py` shows it.

**Promise.** docs/inputs-outputs.md, The encoder: "Pictures that have passed in the last 10 s are dropped". The last release fails too (it has no guard).

**How it shows.** Legs: the match, and a looped slate. The match's sender dies, and 1 s later a second sender, 6 s behind, uses the same leg. It takes over from the slate after 2 s, and **90 pictures (3 s of the match) play twice**.
With nothing on the slate's leg, none does.

**Cause.** src/core/ts/framer.cpp `handle_restart` (3a1d052): `kOtherStream` wipes the whole repeat guard, on the way to the slate and on the way back, and `Trail::follow` calls no leg behind that goes over its own pictures.
So nothing remembers the match. Cure: keep a guard for each stream, or forget only the pictures of the leg that is known to loop.

**How often.** Every run on 5710397. `control` passes.

**Fix.** The framer keeps a guard for each stream, and lays it aside while another is on air. The merge also watches each leg with a guard of its own
(`PictureFinder`), which tells a loop from a sender that goes back. Such a sender is behind, so the slate stays on until it has caught up.

**Tests.** `LegsWithASlate.ASlowSenderAfterTheSlateRepeatsNothingAndTheSlateFillsThePause` and `NorDoesASenderThatGoesBackToBeforeTheSlate`. Both fail without the fix.

**Cost.** A slate that loses its first picture the first time that it loops cannot take over, during that round, with pictures that have passed.

**A wrong guess.** At first one guard kept the other streams' pictures as earlier runs. A sender that went back to the first picture after the slate then passed for a loop,
and one that went back into the slate's time for a restart.
