# reloaded-plan-undoes-operators-apply

**Found** by an independent check of the mends, on real processes.

**How it showed.** An operator applies a plan that moves Rome's output to another decoder. The owner, who has not heard of that, adds a site to the
old plan and rolls it out with `plan` and reloads. The owner then runs `apply`, without --force. It succeeds with no word of the operator's change,
and Rome's decoder goes dark. Right outcome: `apply` refuses, since the folder does not know of the operator's change, and the decoder plays on. With
the argument `control`, the servers are not reloaded.

**Cause.** My mend of [operators-apply-blocks-reloaded-site](operators-apply-blocks-reloaded-site.md) lets the owner's file follow a plan that she
does not know. `apply` then took her own table's stamp to mean that she knew everything before it.

**Fix.** `apply` also needs to know the last applied plan, whoever signed the table since.

`ApplyTest.AReloadedPlanDoesNotMakeAnOperatorsPlanKnown` and `tests/cases/decisions/reloaded-plan-undoes-operators-apply.py` show it.
