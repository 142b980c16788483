# Replacing the first source at night voided the roll

**Found by.** An independent check of the lease, on real processes.

**How it showed.** When the new machine died, the standby could not be elected.

**Cause.** A revocation of the roll's author wiped it at every host.

**Fix.** The roll stands, and the other source signs it anew, two versions on. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/replaced-source-voids-roll`, and `Seasons` in `takeovers`.
