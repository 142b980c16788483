# A reload beside a cut-off relay overruled a confirmed withdrawal

Found by an independent check of the fixes to rights, which had caused or left it.

**Cause.** A file that said the same as that node's table was issued with the record that voids all earlier tables, seen or not.

**Fix.** It is merged instead. The next file follows from it if the tables that it does not know of change nothing.

**Test.** `FiledRecords.AFileThatAStaleNodeAgreesWithUndoesNoWithdrawalAndTheNextFollowsFromIt`.

**Left.** A file still overrules when it also revokes the operator who signed that node's table.
