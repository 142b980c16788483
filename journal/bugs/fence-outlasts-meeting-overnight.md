# A meeting at night did not end a fence

**Found by.** An independent check of the lease, on real processes.

**How it showed.** After each source had been maintained in turn, the morning's site played nothing.

**Cause.** Only a new roll ends a fence, and none was made without candidates.

**Fix.** Relays vote by night too, and a meeting always makes a roll. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/fence-outlasts-meeting-overnight`, and `Seasons` in `takeovers`.
