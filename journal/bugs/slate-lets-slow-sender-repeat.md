# After a slate, a slower sender's old pictures play again (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/slate-lets-slow-sender-repeat.py` shows it, as an expected failure.

**Promise.** docs/inputs-outputs.md, The encoder: "Pictures that have passed in the last 10 s are dropped". The last release fails too (it has no guard).

**How it shows.** Legs: the match, and a looped slate. The match's sender dies, and 1 s later a second sender, 6 s behind, uses the same leg. It takes over from the slate after 2 s, and **90 pictures (3 s of the match) play twice**.
With nothing on the slate's leg, none does.

**Cause.** src/core/ts/framer.cpp `handle_restart` (3a1d052): `kOtherStream` wipes the whole repeat guard, on the way to the slate and on the way back, and `Trail::follow` calls no leg behind that goes over its own pictures.
So nothing remembers the match. Cure: keep a guard for each stream, or forget only the pictures of the leg that is known to loop.

**How often.** Every run on 5710397. `control` passes.
