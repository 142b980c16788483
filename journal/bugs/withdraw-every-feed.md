# `withdraw '*' rome` said Done, and rome played on

Found by an independent check of the operator's tools.

**Cause.** The guard asked whether rome had the feed named `*`, and so missed named feeds that it had through `*` or its site.

**Fix.** It asks for any feed. The guard for a match had the like mistake, in looking only at the match's first instant.

**Test.** `RightsCommands.WithdrawingEveryFeedFailsWhileAnyWouldBeLeft`.
