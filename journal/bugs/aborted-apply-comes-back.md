# An `apply` that was cut short took effect at the next grant

Found by an independent check of the operator's tools.

**Cause.** A host took its part once any table was as new. The plan's list also held the unsent table, which `plan` would have put
in the servers' files.

**Fix.** A part needs the table that was signed with it, or one made from that. The list takes the table only once a server has.

**Test.** `ControlTest.APartOpensOnlyAtItsHostAndOnlyWithItsTable`.

**Left at first.** The aborted parts replaced the last good ones at the servers, so until the next `apply` a host that lost its disk
ran by its own file.

**Fix of that.** Each page of a part has two places: the latest whose table is there, and the latest that still waits. The test above expected no part at all while one waited,
which was this bug; it now expects the last good one.

**Test.** `ControlTest.PlansThatWereCutShortLeaveTheLastWholeOneForAHostWithAnEmptyDisk`.

**Cost.** A server holds up to twice the parts while a plan is handed in, and after one was cut short.
