# `check` called an expired key valid

Found by an independent check of the operator's tools.

**Cause.** It did not look.

**Fix.** It fails, unless `apply` has renewed the key.

**Test.** `PlanFollowerTest.CheckRefusesAnExpiredKeyAndARenewalOutlastsTheStateFolder`.
