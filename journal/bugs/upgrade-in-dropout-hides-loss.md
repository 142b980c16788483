# An upgrade in a dropout hid the loss

**Found by** an independent check of upgrades.

**Showed.** Two sites got the same bytes. One was billed 120 missed frames, and the upgraded one none.

**Cause.** Every gap before a process's first frame passed for the cost of joining.

**Fix.** After an upgrade only a gap with that cause does. It is dated at the first frame's pace.

**Test.** `PlayoutTest.AfterAnUpgradeItWaitsItsTurnAndWhatWasLostMeanwhileIsALoss`, and the script.
