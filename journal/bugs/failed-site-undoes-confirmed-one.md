# A failed `site` undid a later one that said Done

Found by an independent check of the fixes to rights, which had left it.

**Cause.** Only `grant` stated its subject anew, so the hosts that `site` and `trust` repeated kept a date that the failed table covered.

**Fix.** They name theirs too. As each gives a whole list, it also overrules whatever else a failed command has put into that site or region.

**Test.** `CrossedTables.ASiteIsWhatTheConfirmedCommandSaysAndNotTheFailedOne`.
