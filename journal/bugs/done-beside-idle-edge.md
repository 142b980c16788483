# `revoke` beside an edge with no feed said Done, though no source knew

Found by an independent check of the fixes to rights, which had caused or left it.

**Cause.** Such an edge took any relay's word for a source's.

**Fix.** It needs a source's own.

**Test.** `OrdersTest.AnEdgeWithNoFeedOpenDoesNotTakeARelaysWordForASources`.

**Cost.** Beside such an edge with no link to a source the command fails, though the record spreads.
