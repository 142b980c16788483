# `controls` said that a feed was off air during its match

Found by an independent check of the operator's tools.

**Cause.** The listing did not go by the rule that a match's start or end overrules an earlier `off-air`.

**Fix.** Both ask one function when the last match began or ended.

**Test.** `ControlTest.AFeedIsOffAirBetweenItsMatchesUnlessAnOperatorHasSinceSaidOtherwise`.
