# A healthy backup encoder is refused for up to 10 s after the change back to the main one

**Found** by an independent check, whose report follows. `tests/cases/inputs/flapping-encoder-blocks-backup.py` shows it.

**Promise.** docs/inputs-outputs.md, Two legs: "Of different streams ... the source changes after 300 ms of silence". FRAME-5. **New with 3a1d052** (by reading); the last release passes.

**How it shows.** Two encoders as legs, the backup's stamps 8 s lower (it was started 8 s later). The main one's line drops for 1 s, the main one takes the lead back, and 2 s later it dies.
The backup is whole throughout, yet **every edge is dark for 6.3 s**, with 1 or 2 frames logged.

**Cause.** src/core/input/trail.cpp, `room_before`: the step in stamps at a change *between two different streams* (+8 s) is noted as a hole. `has_room_ahead` then calls the backup "behind" until its stamps
have left it. The journal's cost says "whose stamps happen to lie in such a hole", but it is no chance: the change itself makes the hole, and it always begins at the leg that was just left.
Any pair whose stamps are 0.25 to 10 s apart has it, in one direction or the other. Cure: no room at a step whose leg is not kin of the previous step's (and see same-opening-slate-stays-dark for false kin).

**How often.** Every run (3 of 3) on 5710397. `control` (stamps 100 s apart) passes.

**Fix.** Two legs are strangers once one has had 32 pictures in a row for whose stamps the other had different ones (`Kinship`). A stranger is never behind by its stamps.
A hole is now measured between two pictures of one stream, whatever was on air between them.

**Test.** `TwoEncoders.ThatTakeTurnsNeverWaitForEachOther`. Without the fix it fails with the stamps 3 s or more lower, or 8 s higher.

**Why not the report's cure.** A fast copy that has never been heard also takes over before it is known to be kin. With no room before it, the slow copy would play older pictures after newer ones.

**Left.** Nothing tells two encoders from two copies until their stamps overlap. So an encoder whose stamps are under 10 s lower than another's cannot take over
until it has reached the first stamp that was ever heard from that one.
