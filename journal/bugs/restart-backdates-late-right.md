# After a restart of all nodes, a right that began late was billed from kick-off

**Found** by an independent check of the last changes to the record, which caused it. Its report follows. `tests/cases/decisions/restart-backdates-late-right.py` shows it.

**Promise.** docs/operations.md: unrecorded is time for which "the site was owed the feed"; a site without a right is no fault.

**How it shows.** rome gets the match by `apply` 25 s after kick-off. 6 s later all nodes are restarted. The time before the right, in which the source led
and had recorded rome as excluded, becomes 18 s unrecorded and 10 s joining. Before the change, and with the relay left up (`control`): none.
A site newly added to the plan under `to = ["*"]` is billed likewise for time before it existed.

**Cause.** src/core/telemetry/air_log.cpp, note_rest (b230f42) takes `recalled_until` for the moment since which nobody led. That is the beacon in the memory file, which
src/core/host/memory.cpp `foretells` leaves up to 60 s old (or 8192 datagrams), and which is as old as a source's own absence if the other source led meanwhile.
ClusterView::claim_unwatched then dates claims by today's table back over time that a leader did watch. Same root as restart-owes-abandoned-match.

**How often.** 3 of 3, and 1 of 1 where the standby had been off since before kick-off and led first after the restart (the other source had a fresh memory).

**Fix.** What a source works out for its absence gives way to what any leader recorded at the time. Such a claim is marked `timed`, and holds only from the end of the last time that a source
watched (`FeedRecord::start_of`). That covers a killed source, and one whose standby led on. A source that is stopped also keeps its last beacon.

**Weighed and left.** To do so for every claim that goes back. A frozen leader records its freeze as time on air, which would have overruled its own claims for that time.

**Left.** The wall of a source that was killed does not have its earlier record, and may count up to a minute too much as unrecorded.

**Test.** `AsRunTest.WhatASourceWorksOutFromAnOldBeaconGivesWayToWhatALeaderWatched`. Only the case runs the beacon that is kept at a stop.
