# Extra time in a source's outage was not owed

**Found by** an independent check of the mend for [a grant that nobody heard](right-changed-in-outage-bills-site.md), which caused it.

**Showed.** A match was extended while its source was down, and an unrelated plan followed. 16.7 s of outage became not owed.

**Cause.** The longer right passed for a new grant, and so was dated by the table's last change.

**Fix.** A right that both the old and the new terms give as the absence begins is no new grant.

**Test.** `OwedTest.ALaterChangeDoesNotExcuseExtraTime`, and `billing/extra-time-in-outage-is-not-owed`.

**Cost.** A down edge whose right is withdrawn and given again in one outage is charged for the time between, as in 0.3.0.
