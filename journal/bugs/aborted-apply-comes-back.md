# An `apply` that was cut short took effect at the next grant

Found by an independent check of the operator's tools.

**Cause.** A host took its part once any table was as new. The plan's list also held the unsent table, which `plan` would have put
in the servers' files.

**Fix.** A part needs the table that was signed with it, or one made from that. The list takes the table only once a server has.

**Test.** `ControlTest.APartOpensOnlyAtItsHostAndOnlyWithItsTable`.

**Left.** The aborted parts have replaced the last good ones at the servers, so until the next `apply` a host that loses its disk
runs by its own file.
