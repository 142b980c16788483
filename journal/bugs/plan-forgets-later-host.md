# `plan` never revoked a host that a restored list did not hold

Found by an independent check of the operator's tools.

**Cause.** It trusted the list of admitted hosts alone.

**Fix.** It also reads the keys and revocations among the hosts' files. If the whole folder is old, only the set knows: a reload
names each host that would leave the plan, and `apply` revokes it.

**Test.** `PlanTest.AListFromACopyForgetsNeitherAHostNorARevocation`.
