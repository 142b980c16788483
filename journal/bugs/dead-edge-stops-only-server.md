# dead-edge-stops-only-server

**Found** by an independent check of the mends to the keepers, on real processes.

**How it showed.** A set's only server is its source, with two edges. The source is stopped for the night, and meanwhile Rome's edge is taken away.
The source starts again with its own disk, and Oslo runs. The owner takes Rome out of the plan and applies that, with the admitting key. Right
outcome: the plan is applied, as it is when it removes a lost server, and commands work again. With the argument `control`, Rome's edge goes while the
source runs.

**Shown.** 3 of 3. The control and the last release pass: **a regression**. The wait is documented, but limits.md says "its edges are
down", where one of two is enough. Until that edge returns, `extend` is refused too, even with the admitting key.

**Cause.** `Replica::doubt_of_lone_log` awaits all of `Copies::unheard`. The plan's revocation of the edge travels in the entry that this wait blocks,
and `apply` does not renew for a removed edge as it does for removed keepers.

**Fix.** A lone keeper tells a command which hosts it waits for. If the plan removes them all, `apply` renews the log, as it does when it removes lost
keepers.

**Left.** Other commands still wait for that edge. It may be the only one that has a confirmed change, and the server cannot tell its own disk from an
old one.

`Recovery.AnOnlyServerNamesAllThatItWaitsFor` and `tests/cases/decisions/dead-edge-stops-only-server.py` show it.
