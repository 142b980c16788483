# A match that passes with no source is in no column for a site that has the right to it (d575c91 is incomplete)

**Found** by an independent check, whose report follows. `tests/cases/account/match-without-source-is-not-owed.py` shows it.

**Promise.** docs/operations.md: "The feed is owed ... all through a `--match`"; NEW-24; NEW-27 (the wall gives the report's counts).

**Shows.** The only source is stopped (or frozen) in the break, and is back 3 s after the next match. oslo, whose right is to the matches, gets none of it.
The report, with `--match` or without, has 0 played, 0 missed, 0 s unrecorded, 0 s joining, and no remark. Only `availability_percent` (0, with `--match`) tells.
After a restart the wall has 15 s unrecorded for it. rome, with the right to the feed, has 448 missed. If the source is back 3 s before the end, oslo has 12.3 s unrecorded.

**Cause.** A right is known to the report only by the source's `owed` and `excluded` claims, and one that began and ended in its absence leaves none. `ClusterView::claim` and
`right_turned_at` (src/core/telemetry/cluster_view.cpp) compare only the two ends of a freeze. `Accountant::excuses_of` (account.cpp) doubts an absence only if it ends in an `owed`.
So the `due` entry is written, and the site is excused from all of it.

**How often.** Every run, stopped or frozen (argument `frozen`).

**Fix.** A source that takes the lead, or thaws, puts on record every turn that the table of rights has for each edge since a leader was last heard. Such a claim runs from the turn
until it was made, which tells the report that its date is exact, so that the rest of the absence is not doubted. This replaces the search for a single turn in a freeze.

**Tests.** `TelemetryTest.RightsThatCameAndWentWhileTheSourceWasFrozenAreOnRecord`, `AsRunTest.ASiteIsOwedJustWhatTheTableGaveItWhileTheSourceWasDown`.

**Cost.** None in frames, and no new field. The source goes by the table that it holds when it is back, and for at most 14 days. A right to a match begins 5 s before it, so a site that
gets none of it has the first 5 s as `joining_seconds`.

**If the relays were down too**, nobody can tell the source when the last leader fell silent. It then goes by the beacon on its disk
(`OwnEntriesTest.ASourceThatFindsNobodyRunningGoesByItsDiskForTheMatchesThatItMissed`). With an empty disk as well, it knows nothing of that time.
