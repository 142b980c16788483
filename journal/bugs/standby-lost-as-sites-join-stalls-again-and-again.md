# A standby that was lost as sites joined made the feed stall again and again

**Found by.** An independent check of the lease, on real processes.

**How it showed.** A site missed 55 to 84 of 1,125 pictures, in 6 to 9 stalls.

**Cause.** The newly seated were counted, but got no roll until the standby had it, so they voted only for 3 s after each invitation.

**Fix.** They are invited without a break until they have the roll. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/standby-lost-as-sites-join-stalls-again-and-again`.
