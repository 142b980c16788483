# After the upgrade, a withdrawal that the old plan wrote is refused

**Found** by an independent check of the rights' fixes. A set is stopped, the old `plan` takes a feed from a site, and the hosts start on the new release. The site plays, and only the servers' logs say why.

**Cause.** A table in the old format names no predecessor, so the file's cannot be shown to have been made from the one in force.

**At first not mended.** Taking the later of two old tables would let the file undo a `grant` or `withdraw` in silence, which `ReleasedPlan.ANewTableFromThePlanDoesNotUndoTheGrantUnasked` forbids.
Taking only its withdrawals is left to try. The changelog has the upgrade step. `tests/cases/decisions/old-plans-rights-refused.py` shows it, with `LOCKSTEP_OLD` naming the old program.

**Fix.** That reasoning was wrong: the file in that test is the new `plan`'s, and follows from a table that is older than the grant. Among
0.1.0's tables the last one signed holds, as its manual says and as nodes already rule among themselves. So a file that is, or follows from, a later
such table is the successor of the one in force. That covers a new `plan` that is run over the old one's unsent change. Tables of this release are judged as before.

**Weighed and left.** A node cannot sign, so it cannot take only a file's withdrawals. To allow only what two old tables both allow would let an old disk undo a grant.

**Test.** `ReleasedPlan.OfItsOwnTablesTheLastOneSignedHoldsAsItDidThen`.

**Cost.** As on 0.1.0, an old plan's last change replaces an earlier `grant` or `withdraw` of that release.
