# local-edit-hides-restart

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** Oslo puts its own viewers' `tokens` in local.toml, and reloads. The operator then moves its viewers' port in the plan, which takes
a restart, and applies. Right outcome: `apply` lists oslo under `Restart`, or the new port is open. With the argument `control`, local.toml is there
from the start.

**Seen.** 3 of 3. The plan's new port is closed, and `apply --check` says that the set matches the plan. In the control it lists `Restart`.

**Cause** (by reading). `PlanFollower::note_reload` (src/app/program/plan_follower.cpp) drops every waiting key of a table that local.toml names, once
that file has changed since the start. It does not ask whether the plan changed the key.

**Fix.** A waiting key counts against the plan if it would also differ with local.toml as it was at the start.

`ApplyTest.ASitesEditOfItsViewersHidesNoRestartThatThePlanNeeds` and `tests/cases/plans/local-edit-hides-restart.py` show it.
