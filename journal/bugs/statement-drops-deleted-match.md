# A statement left out a deleted match without a word

**Found by** an independent check of the operator's tools.

**Showed.** It was signed, final and sealed, with 6 s for 12. `report --all-matches --json` was as silent.

**Cause.** A match without rows is dropped, and its remarks with it.

**Fix.** Both have `remarks` on the whole, which say up to which day the record was deleted. The page shows that above its table. A restored backup's deletions count too.

**Test.** `tests/cases/billing/statement-drops-deleted-match.py`.

**Cost.** One more field in each. The total is still that of the matches that are listed.

To list the match as unknown lost: the record no longer says whether the site had bought it, and a match that has left the plan could not be listed at all.
