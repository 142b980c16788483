# A plan took the standby off a feed, which later went dark for good

**Found by.** An independent check of the lease, on real processes.

**How it showed.** After the relay was replaced too, a match played 0 of 750 pictures.

**Cause.** Only a revocation took a source off the roll, and a new roll needed a meeting.

**Fix.** A source that is fenced and holds the lease signs a roll for itself alone, once the plan has taken the other off the feed. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/former-standby-freezes-roll`.
