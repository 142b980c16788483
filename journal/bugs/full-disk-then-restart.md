# Edges forgot entries that the leader had not stored

**Found by** an independent check of the operator's tools.

**Showed.** The source's disk was full for 30 s, and it was then restarted. The report lacked that time and an outage in it. Later work
showed the time as unrecorded, but still lost all but its last 10 to 20 s.

**Cause.** A receipt was for an entry in memory, and the edge forgot it 10 s later.

**Fix.** A receipt also names the first entry that is not on disk, and an edge forgets only those before it. A leader with 50,000 entries
waiting takes no more from others, where it used to drop them. The failure is logged, as `record_failed`. Holding back the whole receipt
would have had every edge repeat each entry during the second that a write waits.

**Test.** `TelemetryTest.WhatALeaderCouldNotStoreIsToldAgainAfterItsRestart` and `ALeaderWhoseDiskIsFarBehindLeavesEntriesWithTheirNodes`.

**Cost.** 8 bytes a receipt. Once so many wait, the wall's counts stand still until the disk takes them. The source's own entries of that
time are still lost if it stops first.
