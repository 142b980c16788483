# A restarted source waited for a roll that nobody had

**Found by.** An independent check of the lease, on real processes.

**How it showed.** The site played nothing until a new first source had started.

**Cause.** The revocation wiped the roll, and the source's own last beacon still told of one.

**Fix.** The roll is never wiped. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/source-waits-for-voided-roll`, and `Seasons` in `takeovers`.
