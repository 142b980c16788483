# A statement had the match before the one that was bought

**Found by** an independent check of hubs.

**Showed.** Of two adjoining matches, the first was listed with an availability of 0%.

**Cause.** A right begins 5 s before its match, and that counted as a right to the last one.

**Fix.** A site that was owed only a match's last 5 s has no availability for it, and its statement leaves it out.

**Test.** `Statement.TheLeadOfTheNextMatchIsNoRightToThisOne`, and the script.
