# A dropped feed lost its last entries

**Found** by an independent check, whose report follows. `tests/cases/account/dropped-feed-loses-last-entries.py` shows it.

When `apply` takes a playing feed out of the plan, up to its last 10 s are missing from the sources' reports, and a standby's sealed report puts them in no column.

**Promise.** docs/operations.md: "every source keeps every edge's [record] too"; "An edge whose right has ended goes on handing them in, unless it is restarted". CHANGELOG: "The report accounts for every second on air".

**Shows.** Plain use, no fault; no host is stopped or revoked. The decoder got 389 frames. 22 s later the leader reports 168 played and 6.4 s unrecorded, and the standby 168 played, 0 missed and 0 s unrecorded, both `sealed`, with no remark.
The edge's own record has them. They reach the source only if the feed is put back into the plan. With one source it is the same (44 of 189, 6.4 s unrecorded).

**Cause**, from reading. `Operations::feed_closing` (src/app/ops/operations.cpp) closes the source's desk for the feed at once, so the entries that the edges close a moment later, and hand in as `Leftovers`, find no taker.
The leader has them only if the edge happened to take its part first. The standby also lacks the leader's last entry of time on air, so it owes nothing for that time.

**How often.** The standby: 4 of 4 runs. The leader: 3 of 5, counting one with a single source. The control (only the right ends) passed 1 of 1. The last release has it too.

**Fix.** A source that has closed a feed goes on taking the parcels of its edges while the plan gives that feed no source (`DroppedFeeds`). It only stores them, and makes no claim.
Closed sources no longer copy from each other, so their receipts never let an edge forget an entry, and one that lacks nothing keeps quiet, so that the edge hears the one that does.
The standby now also records the drop, which ends the time that it owes: see [feed-dropped-with-leader-is-owed](feed-dropped-with-leader-is-owed.md).

**Tests.** `Collector.TakesLateEntriesOfAClosedFeedOnceAndLeavesThemWithTheEdge`, and the case, which alone covers the way from the host to the collector.

**Cost.** Up to 20 s of entries are written twice, and counted once. An edge goes on asking every few seconds, as it did before.

**Limits**, from reading. A source takes them only until it is restarted, and through a relay only while their link lasts. After that they arrive when the feed is put back, as before, or the report is given the record of the edge.
