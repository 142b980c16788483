# A failed `apply` undid a later grant if `lockstep plan` had been run before it (open)

- **Found by** an independent check of [failed-apply-undoes-grant](failed-apply-undoes-grant.md), which had left this.
- **How it showed.** `plan` left a site out, and no host was given its files. `apply` failed at a cut-off relay. The site was granted the feed beside the source, and went dark when the relay returned.
- **Cause.** The withdrawal bore the version of the table that `plan` had signed, and `apply` marked as failed only those that it had signed itself.
- **Fix.** It marks every table that the folder has signed since its last `apply`, unless the server that it reached knows of it.
- **Tests.** `FailedPlan.*`, and `tests/cases/decisions/planned-failed-apply-undoes-grant.py`.
- **Cost**, by reading. The folder cannot know whether its files were reloaded beyond the cut. If they were, and a grant has crossed with them beside yet another cut-off source, that grant now wins over the reload's withdrawal.
  That takes a set in three parts. Before, one cut was enough to undo a grant.
- **Undone,** with its tests. The two fixes let withdrawals that were in force lose to a grant: [repeated-apply-stays-failed](repeated-apply-stays-failed.md) and [failed-apply-weakens-reloaded-plan](failed-apply-weakens-reloaded-plan.md). A leak is worse than a dark site.
- **Why the desk cannot mend it.** Whether or not the files of `plan` were reloaded beyond the cut, the folder and the relay that it reaches hold the same. So any mark that `apply` signs also weakens a withdrawal that said Reloaded. See [failed-apply-undoes-grant](failed-apply-undoes-grant.md) for what a fix would need.
- **Mended** by [the log of decisions](../log.md), in which no date orders anything and nothing is merged.
