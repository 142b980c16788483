# A match that was renamed after its kick-off was billed under both names

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**Showed.** A site got 568 frames, and `--all-matches` billed 566 under the new name and 459 under the placeholder.

**Cause.** The record keeps each name that has begun, and the new name counts from its kick-off.

**Fix.** `--all-matches` leaves a name out if a later plan has another with the same kick-off, and all its feeds for at least as long. `--match` still takes either.

**Test.** `KnownMatches.ANewNameForAllOfAMatchReplacesTheOldOne`, and `billing/renamed-match-is-billed-twice`.

**Cost.** None. A new name with another kick-off is still another match.

**Wrong guess.** Two tries took the entry that ends the old name for a sign that one plan had both. The unit test lacked that entry, and only the script showed it.
