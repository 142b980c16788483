# A revocation left no way back from the owner's plan

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** The owner's plan named a status port that was held, and an operator put that right. After her revocation the edge returned to the owner's plan, and ended at its next restart.

**Cause.** The fallback was dropped with the operator's part, though the host had never started with the owner's settings.

**Fix.** The fallback is now the owner's settings at the addresses that the host started with. It keeps nothing else of the operator's: no `join`, token or output. A refusal after a revocation goes the same way.

**Left.** Until the restart, `apply --check` shows the refusal, and not that a restart waits.

**Tests.** `PlanFollowerTest.AfterARevocationOnlyTheOperatorsAddressesAreAWayBack`, and the case of this name.
