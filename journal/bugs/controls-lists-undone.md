# `controls` listed what had been undone

Found by an independent check of the operator's tools.

**Cause.** It looked at each record alone.

**Fix.** It asks the rule that the node obeys, and names the feeds that are excepted from a control for all.

**Test.** `ControlTest.AControlForAllFeedsReplacesEachFeedsOwnOrIsRefused`.
