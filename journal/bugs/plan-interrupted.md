# An interrupted `plan` never said which hosts to reload

Found by an independent check of the operator's tools.

**Cause.** The files were its only memory, and were written before the steps were printed. It also listed new keys before writing
them, so the next run took them for lost, and revoked the keys that they were to follow.

**Fix.** The steps are written first, to `NAME.steps`, and are repeated until a run has printed them. Revocations are listed
before the files are written, and new keys after.

**Test.** `PlanTest.ARunThatIsCutShortLeavesItsStepsToTheNextAndRevokesNoSoundKey`.
