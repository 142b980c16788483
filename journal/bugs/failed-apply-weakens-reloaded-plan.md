# A failed apply took back a withdrawal that a reload had put into force

**Found** by an independent check, whose report follows. `tests/cases/plans/failed-apply-weakens-reloaded-plan.py` shows it.

H, NEW WITH THE CHANGE (23bd254): a failed apply takes back a withdrawal that the sources had taken by `plan` and `reload`. The site plays again, for good.

Promise: docs/feeds.md, "If a grant and a withdrawal cross and share some time, the withdrawal wins, unless it was stopped or failed for want of a source"; docs/configuration.md, "Rights and revocations hold everywhere once one source or relay is reloaded"; RIGHTS-1, RIGHTS-8.
How it shows: rome leaves the plan's rights, and the source says Reloaded. A grant beside the cut-off standby crosses that and loses: rome is dark once the standby is back.
Then `apply` of the unchanged plan reaches only a relay that was cut off all along, and fails. When that relay returns, rome plays, and `controls` lists its grant.
Cause: src/app/apply/handover.cpp:39-48. drafts_in() takes "the set has not heard of it" from the one server that a failed apply reached, which is cut off as a rule. So the reloaded table is listed as unconfirmed,
and the merge lets the old grant win. FailedPlan.WeakensNoWithdrawalThatWasReloadedOrApplied only tries a relay that has the reloaded table; `outcome(after(reloaded), first)` is what the other test demands to be weakened.
The folder cannot tell the two apart, so the word must come from the set (a source that takes the table from its file).
How often: 2 of 2. Control passes. The program from before passes 2 of 2 (a third run could not judge).

**Fix.** An `apply` is no longer marked as failed. A sound mark would have to be lifted by a source that takes the plan, and nothing can say that yet.

**Test.** Only the script, which CI does not run: the code at fault is gone. It passed in 2 of 4 runs, and could not judge in the other two, where the `apply` did not fail as it needs.

**Cost.** [failed-apply-undoes-grant](failed-apply-undoes-grant.md) is open again.

**The case can end in "could not judge".** Its firewall goes by ports, and an edge that a relay has not answered for 20 s calls it from a new one. That now happens just before the `apply`, about 20 s after the cut.
The relay then learns the rights from the edge, and `apply` rightly refuses, since they changed while it ran. The first guess, that the relay's own part brought the table, was wrong. The case is left as it is.
- **Its case is deleted.** It needs a change that is confirmed on the minority side of a split, which [the log of decisions](../log.md) refuses.
