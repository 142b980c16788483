# A cut-off leader's old table excused a match's extra time

**Found** by an independent check, whose report follows. `tests/cases/account/cut-off-source-excuses-extra-time.py` shows it.

A cut-off leader ends the sites' rights in the record by its stale table, so every outage in a match's extra time vanishes from the report and the wall, also after the cut has healed.

**Promise.** docs/operations.md: the feed is owed "all through a --match"; unrecorded_seconds.

**Shows.** the leader is cut off for 20 s and the standby takes over; `apply` lengthens the match (exit 0), and the old end passes in the cut. Nine seconds AFTER the heal rome is dead for 12 s.
The sealed `report --match` at both sources has 1112 of 1500 played, 0 missed and 0 s unrecorded; the wall's count is 0 too. By the code, the excuse lasts until the hourly repeat of claims or a change of lead.

**Cause**, from reading. ClusterView::end_turn/claim (src/core/telemetry/cluster_view.cpp) writes owed/excluded claims whenever here_.leads(), also while the source hears nobody and its rights are old.
Accountant::changes_for (account.cpp) merges all sources' claims by date, and the latest wins; the true leader does not claim again, since its own view has not changed.

**How often.** 3 of 3 with a cut. A kill (the control) or SIGSTOP of the leader did not show it. The opposite sign is cut-off-source-owes-withdrawn-match.

**Fix.** A leader that is handed another source's claim, and holds otherwise, makes its own again at once.

**Test.** `ClusterView.TheLeaderOverrulesAFormerLeadersClaim`.

**Left.** The false claim still stands from its date until the cut heals. A full fix would have each claim name the table that it went by.
