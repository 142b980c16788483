# The grant that the manual recommends opened every feed

Found by a review of the code.

A new rights file began as "all to all". It now begins as the plan's table, and one that was not made from the rights in force is
refused; see [rights.md](../rights.md). `RightsChange.OnlyATableThatWasNotMadeFromTheRunningOneIsUnforeseen` and
`ProcessTest.AFeedIsAddedGrantedWithdrawnAndRemovedWhileAnotherRuns` hold it.
