# A feed that only waited kept a dark edge healthy

**Found by** an independent check of billing and the API.

**Showed.** The only decoder of a channel was dead, and `/health` gave 200 in 8 of 8 calls.

**Cause.** An edge is as well as its best feed, and a feed that waits for its turn has no output that could fail.

**Fix.** A feed that plays, that the channel does not carry, and that has neither outputs nor viewers counts as resting.

**Test.** `billing/waiting-feed-keeps-dark-edge-healthy`, `ChannelHealth.AFeedThatOnlyWaitsDoesNotMakeADarkEdgeHealthy`.

**Cost.** None was seen.
