# A stalled RIST link's backlog played late by the whole stall

**Found** by an independent check of the clients. After a stall of 1.5 s with a buffer of 1 s, 93 frames played up to 1.5 s late, with no gap.

**Cause.** The first overdue packet was taken for a longer path or a step in the stamps, and was held for a whole further buffer, with all behind it.

**Fix.** A step shows in the stamps themselves. Otherwise overdue packets are held in doubt. If the trips shrink again they were a backlog, and are dropped as lost;
if they stay long for a whole buffer, the path has grown. Dropping them outright would darken the feed for ten seconds after a sender whose stamps pause with it.

**Tests.** `Flow.ReleasesNothingLateOfAStalledLinksBacklogAndAllThatIsStillInTime`, and `Flow.APathThatGrowsByMoreThanTheBufferLosesNothing` for the opposite case.
The script now loses the 30 frames that were overdue, logs them, and plays none late.

**Left.** A backlog that drains by under 200 ms in one buffer's time passes for a longer path, and plays late.
