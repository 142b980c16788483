# After a restart of all nodes, a match that had been taken off air was owed to its planned end

**Found** by an independent check of the last changes to the record, which caused it. Its report follows. `tests/cases/account/restart-owes-abandoned-match.py` shows it.

**Promise.** docs/operations.md: the feed is owed "while a source is on air or has died on air ...; in a match that began with no source". This one began with a source, and was taken off air.

**How it shows.** Match from 10 s to 48 s, off-air at 19 s with the encoder still sending, all nodes stopped at 24 s and started at 50 s. Each site has 25.2 s unrecorded (no `--match`),
and a remark says that no source's record covers the time. Before the change 2.3 s (the stop); with `control` 0.

**Cause.** src/core/telemetry/air_log.cpp, note_rest passes the stale `recalled_until` (up to 60 s old, see memory.cpp `foretells`; a stop does not refresh it) to tell_unled, which writes a
`due` entry for a match that began after it, although this source led at its start. So it needs a kick-off later than the saved beacon. Same root as restart-backdates-late-right.

**How often.** 2 of 2.

**Fix.** A match that was `due` is owed by that entry only until a source was there, after which the sources' own words decide. See also [restart-backdates-late-right](restart-backdates-late-right.md).

**Test.** `AsRunTest.WhatASourceWorksOutFromAnOldBeaconGivesWayToWhatALeaderWatched`.
