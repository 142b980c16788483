# A failed `apply` undid a later grant if `lockstep plan` had been run before it

- **Found by** an independent check of [failed-apply-undoes-grant](failed-apply-undoes-grant.md), which had left this.
- **How it showed.** `plan` left a site out, and no host was given its files. `apply` failed at a cut-off relay. The site was granted the feed beside the source, and went dark when the relay returned.
- **Cause.** The withdrawal bore the version of the table that `plan` had signed, and `apply` marked as failed only those that it had signed itself.
- **Fix.** It marks every table that the folder has signed since its last `apply`, unless the server that it reached knows of it.
- **Tests.** `FailedPlan.*`, and `cases/planned-failed-apply-undoes-grant.py`.
- **Cost**, by reading. The folder cannot know whether its files were reloaded beyond the cut. If they were, and a grant has crossed with them beside yet another cut-off source, that grant now wins over the reload's withdrawal.
  That takes a set in three parts. Before, one cut was enough to undo a grant.
