# An `apply` that reached no source undid a later grant that said Done (open)

- **Found by** looking for the mistake of [file-at-cut-off-node-undoes-grant](file-at-cut-off-node-undoes-grant.md) elsewhere.
- **How it showed.** `apply` reached only a cut-off relay, and failed. The site that its plan left out was granted the feed beside the source, and went dark when the relay returned.
- **Cause.** The plan's table counted as confirmed, so what it took out won over a crossing grant.
- **Fix.** An `apply` that no source answers signs one more table, which marks the first as failed, as a command does.
- **The first try failed** on the case, though its test passed. With the admitting key, `apply` first signs a table as `plan` does, and the withdrawal bears that one's version. Both are marked now.
- **Tests.** `FailedPlan.TakesEffectButUndoesNoConfirmedGrantHoweverOftenItWasPlanned`, and `tests/cases/decisions/failed-apply-undoes-grant.py`.
- **Cost.** One more table after a failure.
- **Left.** An `apply` that is killed while it waits up to 5 s for the hosts still counts as confirmed. So does a change that an earlier `lockstep plan` has signed, since a reload may have put it into force.
  The latter is mended in [planned-failed-apply-undoes-grant](planned-failed-apply-undoes-grant.md).
- **Undone,** with its tests. The two fixes let withdrawals that were in force lose to a grant: [repeated-apply-stays-failed](repeated-apply-stays-failed.md) and [failed-apply-weakens-reloaded-plan](failed-apply-weakens-reloaded-plan.md). A leak is worse than a dark site.
- **Weighed again,** by reading, and not built: to mark only what this run has signed, and to let the next `apply` state those withdrawals anew. A failed `apply` still writes the hosts' files, and a source that is reloaded with them confirms the withdrawal and signs nothing.
  The set then holds the same records whether the withdrawal was confirmed or not, so a merge that lets the grant win in one case leaks in the other. A sound fix needs a signed word from the source that takes a plan, and sources cannot sign rights.
- **Mended** by [the log of decisions](../log.md), in which no date orders anything and nothing is merged.
