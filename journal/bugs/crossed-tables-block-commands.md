# After a few commands at once, no right could be changed

Found by an independent check of the fixes to rights, which had caused or left it.

**Cause.** Tables that crossed all stand, and together they did not fit the node's one answer.

**Fix.** The command reads them 150 records at a time.

**Test.** `Issue.RightsThatFillSeveralAnswersAreReadWhole`.
