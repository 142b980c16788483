# A backup sender of the same stream replayed pictures

Found by an independent check of the core: every picture that the backup trailed by played again. The cause and the fix are those of
[slow-leg-repeats.md](slow-leg-repeats.md). `GoingBack.ByAnyStepRepeatsNothingAndLosesNothing` holds it.
