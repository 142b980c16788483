# Revoking an operator voided a confirmed command that only some relays still held

**Found** by `RandomOperators`, seed 420033.

**Cause.** An operator's grant was confirmed by one source, which then lost its disk. The relays that held it were cut off. Both sources and one other relay agreed, which
[was taken for proof](revocation-undoes-withdrawals.md) that nothing was missed, so the key was revoked and the grant fell with it. A withdrawal would have fallen too.

**Fix.** A reload, `revoke` and an unforced `apply` need the word of every relay of the plan as well. No smaller number is sure to include one that has the table.

**Tests.** `ControlTest.IsUpToDateOnlyWithEverySourceAndRelayOfThePlan`, `PlanHandoverTest.OnlyAnOperatorsRevocationWaitsForEveryRelay`. The plan in `RandomOperators` listed no relays, unlike any real one, and now does.

**Cost.** While any planned relay is off, only `apply --force` revokes an operator. In a large set a relay is not linked to all others, so a reload or `revoke` does it only beside a source.

**Left.** A table that only cut-off edges still hold falls with the key.
