# An applied setting that needs a restart did not outlast a lost disk

Found by an independent check of the operator's tools.

**Cause.** The host started from its old file, took the part by a reload, and waited for a restart that nobody knew of.

**Fix.** A host that gets such a part within 10 s of first hearing the set, signed before its start, starts afresh within its
process. Any other shows the restart on the wall.

**Test.** `ApplyTest.AHostThatLosesItsDiskComesBackWithAllThatWasApplied`.

**Cost.** That host joins twice.
