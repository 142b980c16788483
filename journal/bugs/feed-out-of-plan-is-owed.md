# A feed was owed while it was out of the plan

**Found** by an independent check, whose report follows. `tests/cases/account/feed-out-of-plan-is-owed.py` shows it.

A feed that `apply` takes out of the plan and later puts back is billed to every site as unrecorded for the whole time between.

**Promise.** docs/operations.md: "The feed is owed while a source is on air or has died on air"; unrecorded is time that the site was owed.

**Shows.** plain use, no fault. The encoder runs, and `off-air` is not given first. 25 s out of the plan gives 25.8 s unrecorded at each site, in a sealed report; by the code there is no upper limit.
A site that was also removed and revoked in that time was charged for it too (38 s). The remark blames a missing source's record.

**Cause**, from reading. AirLog::close (src/core/telemetry/air_log.cpp) leaves `untold` set on the last on-air entry when the feed is closed by a reload, and no claim excludes the edges,
so FeedRecord::expect_where_untold (src/core/telemetry/account.cpp) takes it for a source that died on air.

**How often.** every time (two sources and one).

**Tried.** A source that is told to drop a feed now closes its record as it would off air. That is needed, but the case still fails with the same 26 s. The record shows the last entry closed rightly.
By reading, the time is then owed by `Accountant::between_runs`: the reopened feed keeps its timeline, its numbers pass over the time between, and no `rested` entry says that they stand for no frames.
The host knows that it had dropped the feed, and would have to tell the new `AirLog` so.

**Test** of the part that is done: `TelemetryTest.ASourceThatDropsAFeedSaysThatItsTimeOnAirIsOver`.

**Fix.** The feed's last source records `dropped` as it closes the feed. From then no edge is owed it, until a leader names that edge again, and the edge then has its time to join.
A source that leaves the feed to another records nothing, so a takeover is not excused.

**Weighed and left.** To have the host tell the reopened feed. It would forget at a restart.

**Tests.** `AsRunTest.NothingIsOwedFromTheDropOfAFeedUntilItIsOpenedAgain` and `TelemetryTest.AFeedIsDroppedOnlyByItsLastSource`.
