# An apply that failed and then succeeded still counted as failed

**Found** by an independent check, whose report follows. `tests/cases/plans/repeated-apply-stays-failed.py` shows it.

H, NEW WITH THE CHANGE (by the code, since df2fa63; 23bd254 keeps it): an apply that failed, was run again and succeeded still counts as failed. Its withdrawal loses to a crossing grant, and the site plays on.

Promise: docs/feeds.md, "the withdrawal wins, unless it was stopped or failed for want of a source"; RIGHTS-1, RIGHTS-2.
How it shows: rome is granted the feed beside a cut-off standby. The plan takes it from rome; `apply` reaches only a cut-off relay and fails. The relay returns, `apply` is run again and exits 0 with the source in force.
Rome is dark. The standby returns: rome plays for good. Without the first, failed apply it stays dark.
Cause: src/core/control/signed_rights.cpp, sign_after(): it copies `last.unconfirmed`, and makes removals only for what `last` still has. So the second apply states no removal of its own, and the only one keeps the failed version (commands.cpp:421 mark_as_failed()). Nothing lifts the mark once a source has the plan.
How often: 2 of 2. Control passes. The program from before passes 2 of 2.

**Fix.** An `apply` is no longer marked as failed. A sound mark would have to be lifted by a source that takes the plan, and nothing can say that yet.

**Test.** Only the script, which CI does not run: the code at fault is gone.

**Cost.** [failed-apply-undoes-grant](failed-apply-undoes-grant.md) is open again.
- **Its case is deleted.** It needs a change that is confirmed on the minority side of a split, which [the log of decisions](../log.md) refuses.
