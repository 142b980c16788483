# `reload` took an expired key, and then refused the good one back

Found by an independent check of the operator's tools.

**Cause.** It looked only at the date of issue.

**Fix.** It refuses a revoked key, and an expired one unless that lasts longer than the present one, since the host's date may be
what is wrong. An expired key may be replaced by an earlier one.

**Test.** `GuardTest.AnExpiredOrRevokedKeyReplacesNoneButCanBeReplacedByAnyGoodOne`.
