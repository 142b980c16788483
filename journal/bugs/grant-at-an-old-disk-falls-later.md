# A grant beside a node with an old disk said Done, and fell later

**Found** by `RandomOperators`, seed 131001; see [withdrawal-takes-other-match.md](withdrawal-takes-other-match.md).

**Cause.** The right had been withdrawn and granted again, and the node had missed both. The new grant thus crossed the old withdrawal, and held only because the other table held the same right.
When a failed withdrawal took that away, the old one beat the grant. The plan and the empty disks in that seed had no part in it, though they were the first suspects.

**Fix.** The table that counts is made from all that the node holds once it agrees with a source, so it knows of the old withdrawal; see
[killed-command-counts-as-confirmed.md](killed-command-counts-as-confirmed.md), which has the cost.

**Test.** `RightsOrder.AGrantBesideAnOldDiskFailsOrOutlastsTheWithdrawalsThatItHadMissed`. The seed itself now plays another story, since a command draws more random numbers.
