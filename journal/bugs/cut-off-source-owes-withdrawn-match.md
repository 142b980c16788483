# A cut-off leader's old table charged a site for a match that was withdrawn

**Found** by an independent check, whose report follows. `tests/cases/account/cut-off-source-owes-withdrawn-match.py` shows it.

A site whose right to a match was withdrawn with Done is charged for that whole match, if the old leader was cut off or frozen when the match's right began.

**Promise.** docs/operations.md: unrecorded is time that "the site was owed the feed"; CHANGELOG: the report "owes a site nothing before it or its right began".

**Shows.** the leader is cut off for 20 s; `lockstep withdraw ... semi rome` beside the new leader says Done; the match begins; the cut heals 1 s into it. rome gets no byte, yet the sealed `report --match`
at both sources charges it 22.9 s unrecorded of 28 (0% availability), and the wall shows it as no_right with 19.7 s unrecorded.

**Cause**, from reading. as in cut-off-source-excuses-extra-time. ClusterView::claim (src/core/telemetry/cluster_view.cpp) writes "owed" from a stale table, and for a frozen leader right_turned_at()
dates it back; Accountant::changes_for (account.cpp) takes the latest claim of any source, and the true leader never repeats its own.

**How often.** 3 of 3 with a cut, 1 of 1 with SIGSTOP; never with a kill (the control).

**Fix.** A leader that is handed another source's claim, and holds otherwise, makes its own again at once.

**Test.** `ClusterView.TheLeaderOverrulesAFormerLeadersClaim`.

**Left.** The false claim still stands from its date until the cut heals. A full fix would have each claim name the table that it went by.
