# `--undo-since` took a forced plan for a plain one

Found by a reading of the journal's admitted faults.

**Showed.** Commands that the owner had dropped returned, if both kinds of plan gave the same table.

**Cause.** The log did not record `--force`.

**Fix.** The entry states it.

**Test.** `OwnersRightsReversed.DoNotReturnAfterAForcedPlanThatChangedNothing`.
