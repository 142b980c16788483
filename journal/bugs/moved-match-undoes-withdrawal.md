# An `apply` that moved a match gave it back to a site from which it had just been withdrawn

Found by an independent check of the fixes to rights, which had caused two of its three forms.

**Cause.** To move a match or reword a holder makes new statements, which counted as confirmed grants, and a removal knew its match only by the old times. `apply` read the rights seconds before it signed.

**Fix.** A removal bears its match's name. A table lists which versions were commands, and only those beat a failed withdrawal. `apply` asks for the rights' version again just before it hands in its table,
and fails if that has changed.

**Weighed and left.** A plan that reaches a stale node, and newly grants to a whole region, still wins over a crossing withdrawal from one of its sites. To drop that statement would darken the region.
That was mended later: [regions-grant-undoes-withdrawal.md](regions-grant-undoes-withdrawal.md).

**Tests.** `CrossedTables.APlanThatMovesAMatchUndoesNoWithdrawalOfIt`, `ApplyTest.UndoesNoWithdrawalThatIsGivenWhileItWaitsForAHost`.

**Cost.** One round trip in `apply`, and 8 bytes of the table for each of the last 100 commands.
