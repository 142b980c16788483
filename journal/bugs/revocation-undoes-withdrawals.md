# Revoking an operator beside a stale node still undid confirmed withdrawals

Found by an independent check of the fixes to rights, which had left it.

**Cause.** The guard took the evidence that confirms a command, one source and one peer, for proof that nothing was missed. `apply` had no guard.

**Fix.** A node needs the word of every source of the plan, and of a relay if the plan has any. `apply` needs every source to hold the table that it read, or `--force`.

**Tests.** `ControlTest.IsUpToDateOnlyWithEverySourceAndRelayOfThePlan`, `ApplyTest.RevokesAnOperatorOnlyAfterItsTableAndWithEverySourceOrByForce`. `RandomOperators` no longer excuses it.

**Cost.** While any planned source is off, only `apply --force` revokes an operator. A set with no plan does not know its sources, and goes by one.

One relay proved too few: [revocation-misses-relays-table.md](revocation-misses-relays-table.md).
