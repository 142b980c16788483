# An edge that was admitted by hand waits 10 s for a part that it never had

**Found** by an independent check, whose report follows. `tests/cases/plans/unplanned-edge-waits-ten-seconds.py` shows it.

New with 9e1fe2e: once any plan has been applied, an edge that was admitted by hand stays dark for 10 s after a restart of all hosts, waiting for a part that it never had.

**Promise.** Back within 2 s. docs/operations.md allows the wait only if no server has the edge's last part "any more"; here no disk is lost, and no table names the edge.

**How it shows.** A planned set, one `apply`, and a spare edge admitted by hand. All are killed and started at once. The planned edge plays after 1.8 s, the spare after 10.1 s.
If the source runs on and only the relay and edges restart, the spare is back in 0.3 s.

**Cause.** `PartQuery::confirms` takes a part as due whenever the table's `applied_at` is later than what the edge holds. It does not ask whether that table lists this host. Only a server that has been linked for 10 s can then release it.

**How often.** 2 of 2; the control (no `apply`) 1.7 s. The last release does not have it: 1.8 s.

**Fix.** An applied plan makes a part due only for a host that a standing table names. If a server knows of a later plan than the edge's tables do, the edge still waits until it has that table.

**Tests.** `PartQueryTest.AnEdgeThatThePlanDoesNotNameWaitsForNoPart`, and the case. `AnEdgeWhoseOldTableDoesNotNameItWaitsForALaterPlan` guards the other side.

**Cost.** Each node keeps the ids of its tables' hosts. The wire is as it was.
