# `keys revoke` of an operator revoked nothing

Found by an independent check of the operator's tools.

**Cause.** Her key's name is `@anna`, which the command refused, and `anna` matched no key.

**Fix.** It takes both, going by the plan's list or her key file.

**Test.** `KeysTest.RevokesAnOperatorUnderEitherName`.
