# A renaming that one source heard late was billed twice

**Found by** the last independent check, in the mend of [dropped-match-is-taken-for-renamed](dropped-match-is-taken-for-renamed.md).

**Showed.** With one of two sources cut off for 12 s, `--all-matches` had 517 frames under the new name and 342 under the old.

**Cause.** Each source ends the old name when it hears. The new name's first record was compared with the latest of those ends.

**Fix.** It is compared with the earliest.

**Test.** `KnownMatches.SoItDoesIfOneSourceHearsOfItLate`, and the script of this name.

**Cost.** None.
