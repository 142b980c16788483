# `plan` handed out a key that had been replaced and revoked by hand

Found by an independent check of the operator's tools. The copy overwrote the good key, and the site was dark after its next restart.

**Cause.** A key that was revoked by hand is not replaced unasked, since that would let a host back in. But nothing was said either.

**Fix.** If a later key is known, `plan` and `apply` stop and name the cure. If none is, the host is meant to be out, so they say that and go on.

**Test.** `PlanTest.HandsOutNoKeyThatWasReplacedAndRevokedByHand`.
