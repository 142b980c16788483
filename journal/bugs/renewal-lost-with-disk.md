# A key that `apply` had renewed was lost with the state folder

Found by an independent check of the operator's tools.

**Cause.** The certificate was kept only there, and an expired key fetches no part.

**Fix.** A host writes the renewal to its key file, if that is its own to write. `apply` names the hosts that it has renewed.

**Test.** `PlanFollowerTest.CheckRefusesAnExpiredKeyAndARenewalOutlastsTheStateFolder`.

**Left at first.** Under the package the node cannot write its key file, so the operator must copy it. To mend that, servers would have to
let an expired key fetch its part.

**Fix of that.** A node that refuses an expired key sends it the last part that the admitting key applied, which is sealed to that key and holds its renewal. The key gets no link. That also serves a host
that was off from before the renewal until after the old key's end.

**Tests.** `ControlTest.AHostWhoseKeyHasExpiredIsSentTheOwnersLastWholePartAndNoLink`, and the case with `old-key`.
