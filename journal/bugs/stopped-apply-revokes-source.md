# An `apply` that gave up had already revoked the source on air

**Found** by an independent check of [the fix for crossing plans](moved-match-undoes-withdrawal.md), which caused it. The plan replaced a source, and someone granted a right while `apply`
waited. It said that the plan was not applied, and the feed was dark.

**Cause.** The hosts' revocations were handed in before the new check that the rights had not changed.

**Fix.** They follow that check. After the table would be later still, but a server may then be starting afresh for its part.

**Test.** At first only `tests/cases/decisions/stopped-apply-revokes-source.py`, which CI does not run: it needs a race between two commands in real time.
The order of handing in is now a class of its own, and `PlanHandoverTest.APlanThatIsRefusedHasRevokedNobody` holds it.
