# Switching a site on darkened the others

**Found by.** An independent check of the lease, on real processes.

**How it showed.** The playing site got 0 or 1 of the next 300 pictures.

**Cause.** After a wipe, versions began again from 1. The site showed a higher roll from before, and the source lost its fence to it.

**Fix.** Versions never go back. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/returning-site-brings-back-old-roll`, and `Seasons` in `takeovers`.
