# An upgraded source went on with its slow leg

Found by an independent check of upgrades.

**Showed.** With the slower leg listed first, every site stalled for 1.03 s and then played a second late.

**Cause.** The new program began on whichever leg's history it read first.

**Fix.** It waits for all the histories, and begins on the leg that was on air.

**Tests.** `SourceUpgrade.KeepsToTheFasterLeg`, and the script of this name.

**Cost.** [Passing inputs](../passing-inputs.md) has the options, the cost and the wrong guesses.
