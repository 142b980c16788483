# A site with no right to a match had 0% of it

**Found** as a lead by an independent check.

**Shows.** `report --match` gave `availability_percent` 0 to a site that had no right to that match, just as to one that was dead throughout.

**Cause.** The share was the played time over the match's length, whatever was owed.

**Fix.** It is empty in CSV and null in JSON for a site that played nothing and was owed nothing. The row stays.

**Test.** `AsRunText.OnlyASiteThatWasOwedAMatchHasAShareOfIt`.
