# A refused part dropped its renewed key

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** `apply` said that an edge's key was renewed. The edge refused the same part's settings, and went dark at the old key's end.

**Cause.** The refusal threw the whole part away.

**Fix.** The refusal carries the newer key, if the host can run its present settings with it, and the host reloads with that.

**Tests.** `PlanFollowerTest.ARefusedPartStillRenewsTheKey`, and the case of this name.
