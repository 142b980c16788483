# A feed that was dropped with its leader was owed

**Found** by an independent check, whose report follows. `tests/cases/account/feed-dropped-with-leader-is-owed.py` shows it.

If one `apply` takes a feed and its leading source out of the plan, and the standby stays, the standby's report bills every site for all the time until the feed is put back.

**Promise.** docs/operations.md: "nor is a feed that is out of the plan [owed]". This is what is left of `feed-out-of-plan-is-owed`.

**Shows.** Plain use, no fault: a van leads a feed, and the venue's source stands by. Both leave the plan, and 25 s later the feed returns from the venue. The venue, the only source left, reports 27 s unrecorded at the site, `sealed`.
The bill grows with the time out of the plan. Only if the revoked van's own record is named too does it fall, to 0.7 s. A like bill came up by itself in a run of random plan edits (39.6 s of 39), there with all nodes' records named.

**Cause**, from reading. `ClusterView::tell_if_dropped` (src/core/telemetry/cluster_view.cpp) records `dropped` only at a source that leads, and only if no other source still answers. The standby does not lead, so it records nothing,
and the leader is revoked by the same `apply`, so its entry reaches nobody. The standby's record then ends with a leader that was on air, which counts as a death on air. Any source could go by the plan's table, which no longer lists the feed.

**How often.** 3 of 3 runs, and once with the last release, which has it too. The control (the venue leads) passed 2 of 2.

**Fix.** A source that closes a feed records `dropped` also if it does not lead, when the plan gives the feed no source and no source outside the plan still answers.
It reads the new plan in that last turn even if it has no leader any more.

**Tests.** `TelemetryTest.AStandbySaysThatAFeedIsDroppedOnlyIfThePlanGivesItNoSource`, and the case.

**Cost.** One more line in the record of a standby.
