# A leader that froze just after the other's thaw cost 78 frames

**Found by.** A review of recounted simulations.

**How it showed.** `either-source` 9003 went from 11 missed frames to 4,680 in 0.5.0.

**Cause.** The thawed source's vote was provisional for 0.55 s, as it had just *led*. So the fence stood, and it could sign no spares. But only a beacon that *held the lease* lets a restart skip its wait, and that lease had run out in the freeze.

**Fix.** The 0.55 s run from the last call that held the lease. The world misses 0 frames (simulated).

**Test.** `ALeaderWhoseLeaseRanOutLongAgoEndsTheFenceAsSoonAsItsDiskAllows`.
