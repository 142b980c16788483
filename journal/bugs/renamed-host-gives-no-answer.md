# `apply` said "No answer" of a host that had once shared its key

**Found** as a lead by an independent check of the operator's tools. A host that is started before the one that it replaces has stopped goes on as `NAME~2`, until it restarts. `apply --check` then failed for good, though the host played and took each plan.

**Cause.** The roll call asked only for the plan's names.

**Fix.** A host that has been silent for 500 ms is asked for by its other names too. An answer under its own name comes first.

**Weighed and left.** To give the host its name back. That takes a fresh start of its feeds, on air.

**Test.** `ApplyTest.HearsAHostThatHasSharedItsKey`.

**Left.** While a relay or source runs under such a name, `revoke` and a reload still take it for absent, and so refuse to revoke an operator.
