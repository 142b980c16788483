# A site on 0.4.0 went dark at a takeover

**Found by.** An independent check of the lease, on real processes.

**How it showed.** It played about 70 of 750 pictures after the leader's death.

**Cause.** The last taker had the only seat, and no longer voted. The guess that mute nodes run 0.4.0, which lifted the lease, was made only for a feed's first seats.

**Fix.** The idle taker votes. The guess is gone: a node of 0.4.0 simply has no seat. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/old-edge-cannot-vote-and-goes-dark`. It needs the program of 0.4.0, and was not run with the fix.
