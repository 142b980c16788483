# With a slate as third leg, a whole slow leg loses 2 s of the match, unlogged

**Found** by an independent check, whose report follows. `tests/cases/inputs/slate-cuts-into-slow-leg.py` shows it.

**Promise.** docs/inputs-outputs.md, Two legs: "A leg that is 1 to 10 s behind ... When the faster one dies, it goes on from where that ended, after a pause." FRAME-9. The last release misses no picture here.

**How it shows.** Legs: the match, the match 2 s later, a looped slate. The first dies. The slate fills the pause, but then stays for 2 s more, while the second leg's new pictures are thrown away:
**59 or 60 pictures of the match never play, and 0 or 1 are logged.**

**Cause.** src/core/input/leg_merge.cpp `choose_leader`: the slow leg may not lead while it trails, so the slate does; then the slow leg must be steady for `kSteadyFor` counted from `trailed_at`, though it has been whole all along.
The change is `kOtherStream` (only the last step's leg is asked), so nothing is counted.

**How often.** Every run (3 of 3) on 5710397. `control` (no slate) passes.

**Fix.** A leg that was behind one stream takes over from another as soon as it has come past all that has passed of its own, and begins with that picture.

**Tests.** `LegsWithASlate.TheSlateOnlyFillsThePauseBeforeASlowLeg` and `ASlowLegDoesNotResumeWithAPictureThatTheFastOneLost`. Both fail without the fix.

**Cost.** None is known.

**A wrong guess.** Any picture that had not passed seemed to be enough. But the fast leg may have lost one, and all after it would have played twice.
