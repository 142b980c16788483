# A node file with a token in a monitor's URL stayed readable by all

Found by an independent check of the operator's tools.

**Cause.** Only URL options and `tokens` counted as secrets.

**Fix.** So does a web address with a token in its path, a query, or a password.

**Test.** `Secrets.AFileWithATokenOrPasswordInAWebAddressIsMadePrivate`.
