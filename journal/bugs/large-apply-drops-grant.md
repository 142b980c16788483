# An `apply` that rescheduled five matches for 60 sites dropped an unrelated grant

Found by an independent check of the fixes to rights, which had caused it.

**Cause.** One such table fills the list of removals, and the removal of anything that then heads it beat every crossing statement.

**Fix.** It beats only those of commands that failed. `apply` also stops if the rights have changed since it read them.

**Test.** `CrossedTables.AWithdrawalThatTheListHasForgottenStillBeatsAFailedGrantAndNoOther`. It replaces one that asked for the bug.

**Cost.** A confirmed grant now wins over a crossing withdrawal that the list has forgotten.
