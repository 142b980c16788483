# An unchanged plan revoked a host that was admitted by hand

Found by an independent check of the fixes to rights, which had caused or left it.

**Cause.** A key among the hosts' files counted as the plan's if its node file was copied from one of those.

**Fix.** A key that the dates of `keys admit` list is left alone.

**Test.** `PlanTest.LeavesAHostThatWasAdmittedByHandAmongItsOwn`.
