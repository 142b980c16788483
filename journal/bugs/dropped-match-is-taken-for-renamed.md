# A dropped match was taken for a renamed one

**Found by** an independent check of the mend of [renamed-match-is-billed-twice](renamed-match-is-billed-twice.md), which caused it.

**Showed.** After a kick-off, a longer match was added with the same feed and kick-off. Once the first had left the plan, it left `--all-matches` too.

**Cause.** A match that runs to its end has no later entry, so the record did not show that one plan had both.

**Fix.** A new name must also have gone on record no sooner than the old one's end. A plan that drops a running match ends it.

**Test.** The last row of `KnownMatches.ANewNameForAllOfAMatchReplacesTheOldOne`, and `billing/dropped-match-is-taken-for-renamed`.

**Cost.** A match that is renamed while its source is down, which returns before the end, is billed under both names. So is one whose renaming is undone.
