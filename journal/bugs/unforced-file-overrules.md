# A reload beside a cut-off relay overruled a confirmed withdrawal

Found by an independent check of the fixes to rights, which had caused or left it.

**Cause.** A file that said the same as that node's table was issued with the record that voids all earlier tables, seen or not.

**Fix.** It is merged instead. The next file follows from it if the tables that it does not know of change nothing.

**Test.** `FiledRecords.AFileThatAStaleNodeAgreesWithUndoesNoWithdrawalAndTheNextFollowsFromIt`.

**Left at first.** A file still overruled when it also revoked the operator who signed that node's table.

**Fix of that.** The mistake was wider: any revocation of an operator beside a stale node, by a reload or `revoke`, made the withdrawals of hers that the node had missed fall.
So a node takes one only while it is up to date with a source. A reload that fails for this is tried again when it is. The first version asked only whether the source had been heard lately,
and the test caught it acting on sums from before the cut; the source must have told its sums since any silence.

**Tests.** `OperatorLeavesBesideAStaleNode`.

**Cost.** While no source runs, only `apply` revokes an operator.
