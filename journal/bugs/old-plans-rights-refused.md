# After the upgrade, a withdrawal that the old plan wrote is refused (open)

**Found** by an independent check of the rights' fixes. A set is stopped, the old `plan` takes a feed from a site, and the hosts start on the new release. The site plays, and only the servers' logs say why.

**Cause.** A table in the old format names no predecessor, so the file's cannot be shown to have been made from the one in force.

**Not mended.** Taking the later of two old tables would let the file undo a `grant` or `withdraw` in silence, which `ReleasedPlan.ANewTableFromThePlanDoesNotUndoTheGrantUnasked` forbids.
Taking only its withdrawals is left to try. The changelog has the upgrade step. `cases/old-plans-rights-refused.py` shows it, with `LOCKSTEP_OLD` naming the old program.
