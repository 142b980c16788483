# An upgrade dropped what a leg held back

Found by an independent check of sources.

**Showed.** 120 pictures were lost.

**Cause.** The legs' shifts were not passed on, and the history was shorter than what waited.

**Fix.** The shifts are passed, and the upgrade waits until the history reaches back beyond them.

**Tests.** `SourceUpgrade.KeepsWhatALegHoldsBack`, and the script of this name.

**Cost.** [Passing inputs](../passing-inputs.md) has the options, the cost and the wrong guesses.
