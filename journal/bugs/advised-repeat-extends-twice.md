# Following the advice to repeat extended a match twice

**Found by** an independent check of leads from the code.

**How it showed.** `extend 20s` ended as unknown and said to run it again. That moved the end by 40 s.

**Cause.** One piece of advice served all commands, and `extend` had no form that is safe to repeat.

**Fix.** `extend --until DATE` names the end, and the advice says to use it. It is a new kind of request: an earlier release would have read a `kMoveEnd` with no length as `end`.

**Tests.** The script of this name, and `ExtraTime.ToAStatedEndIsSafeToRepeat`.

**Not chosen.** Taking a second `extend 20s` for a repeat is a guess, since extra time often comes twice.
