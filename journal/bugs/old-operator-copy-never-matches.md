# old-operator-copy-never-matches

**Found** by an independent check of upgrades, on real processes.

**How it showed.** An operator has the plan, a key and a copy of the `.admitted` file from 0.2.0. The set is upgraded, and the owner applies the
unchanged plan, as step 5 says. That folder draws a secret for the edges' sealed feeds, and the operator's draws another at every run. So the
operator's `apply --check` says that every edge differs from the very plan that it runs, and `apply` refuses to undo a change of which it can list
nothing. Right outcome: both commands succeed. With the argument `control`, the set is made by this release from the start.

**Cause.** Each folder from 0.2.0 drew its own secret for sealed feeds.

**Fix.** `apply` seals with the running set's secret, and uses its folder's only if the set has none.

`tests/cases/upgrade/old-operator-copy-never-matches.py` shows it.
