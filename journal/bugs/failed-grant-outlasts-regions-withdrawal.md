# A failed grant to a site outlasted a confirmed withdrawal from its region

Found by an independent check of the fixes to rights, which had left it.

**Cause.** The region was looked up only in the grant's table, which lists it as a site only once it has had a right.

**Fix.** Both names are resolved by both tables' sites and regions.

**Test.** `CrossedTables.AFailedGrantUndoesNoWithdrawalFromASiteThatItsTableLacks`.
