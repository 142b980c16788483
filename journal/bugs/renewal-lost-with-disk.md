# A key that `apply` had renewed was lost with the state folder

Found by an independent check of the operator's tools.

**Cause.** The certificate was kept only there, and an expired key fetches no part.

**Fix.** A host writes the renewal to its key file, if that is its own to write. `apply` names the hosts that it has renewed.

**Test.** `PlanFollowerTest.CheckRefusesAnExpiredKeyAndARenewalOutlastsTheStateFolder`.

**Left.** Under the package the node cannot write its key file, so the operator must copy it. To mend that, servers would have to
let an expired key fetch its part.
