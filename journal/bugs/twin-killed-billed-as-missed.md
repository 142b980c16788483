# What a killed host played was billed to its site as missed

**Found by** an independent check of the operator's tools.

**Showed.** With its twin cut off, a host was killed and restarted: 214 missed, where the decoders lacked 35. With the leader keeping each
host's growing entry it was still 20 for 7.

**Cause.** A host with no entries was taken to be down, though its last seconds die with it.

**Fix.** An entry of played frames says how much longer the host may have played if it is the last: until the next would be on disk, or
until its next report was due. A stop says none. A twin's gap in that time is unrecorded for the site.

**Test.** `AsRunTest.WhatAKilledHostMayHavePlayedIsNotMissedByItsSite`,
`OwnEntriesTest.OnlyTheLastEntryOfAnEdgeThatStopsSaysThatNothingFollowed`.

**Cost.** Up to 2.5 s that a site really missed show as unrecorded, or 12 s without a source's record.
