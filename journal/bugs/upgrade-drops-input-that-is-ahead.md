# An upgrade dropped an input that was ahead

Found by an independent check of sources.

**Showed.** 100 pictures were lost when a former standby, whose input was 2 s ahead, was upgraded.

**Cause.** Its 1.5 s of history held no picture that had been signed, so it could not find its place.

**Fix.** The history is longer by the time that the input is held.

**Tests.** `SourceUpgrade.KeepsAnInputThatIsAhead`, and the script of this name.

**Cost.** [Passing inputs](../passing-inputs.md) has the options, the cost and the wrong guesses.
