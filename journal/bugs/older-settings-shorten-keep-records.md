# Going back to older settings brought back a shorter `keep_records`

**Found by** an independent check of the operator's tools, by reading.

**Showed.** Not seen on real processes. A plan raises it from 30 to 400 days. A host then sets that plan aside, since its file is edited or the operator is revoked, and deletes all but 30 days.

**Cause.** It was a setting like any other, though what it does cannot be undone.

**Fix.** The applied plan remembers the latest plan's value, and the longer of the two holds. Only a later plan, or an edit of that very setting in the host's file, shortens it.

**Test.** `PlanFollowerTest.GoingBackToOlderSettingsKeepsRecordsNoShorter`.

**Cost.** The state file `applied` gains 24 bytes at its end. Older files open as they are.

An old plan that is applied again on purpose is a later plan, and its value holds. So does that of a plan's file on a host that has lost `applied` but not its record, if the set's part does not come first.
