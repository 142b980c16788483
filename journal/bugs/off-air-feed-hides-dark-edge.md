# A feed that was off air kept a dark edge healthy

**Found by** an independent check of the operator's tools.

**Showed.** `/health` was 200 while the edge's only feed on air had no input.

**Cause.** The best of its feeds answered for it, and off air counts as well.

**Fix.** Feeds that are off air answer only if all are.

**Test.** `StatusSite.AFeedThatIsOffAirDoesNotMakeADarkEdgeHealthy`.
