# A grant beside a new relay opened every feed

Found by an independent check of the operator's tools.

**Showed.** The relay had an empty disk and no link yet. Its table, "all to all, and paris", replaced the set's.

**Cause and fix.** As in [grant-at-a-stale-relay.md](grant-at-a-stale-relay.md). "All to all" is a statement of the state before
any table, which every table has seen, so it falls as soon as the two meet, and only paris is added.

**Test.** `CrossedTables.AGrantFromAStaleOrEmptyDiskAddsOnlyWhatItNames`.
