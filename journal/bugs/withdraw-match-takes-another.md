# Withdrawing one match took a feed of another with the same times

Found by an independent check of the operator's tools.

**Cause.** A grant does not say which match it came from.

**Fix.** The command names the other match, and needs `--force`.

**Test.** `RightsCommands.WithdrawingAMatchTakesNoFeedOfAnotherAtTheSameTime`.
