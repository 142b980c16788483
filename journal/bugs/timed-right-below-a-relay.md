# Below a relay with no path to the source, an edge went by its own date

Found by an independent check of the operator's tools.

**Cause.** A relay told the dates only of feeds whose source it was linked to.

**Fix.** It also tells those of its open feeds, and opens those that the edge has a timed right to.

**Test.** `FeedsTest.ATimedRightBeginsBelowARelayThatHasNoPathToTheSource`.
