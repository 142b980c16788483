# A leader without its clip and a standby with one unseated each other without end

**Found** by an independent check of [the change that moved the slate to the leader](../slate-at-the-leader.md), which had caused it. It was never released. The script `standbys-slate-starts-epoch-war.py` shows it.

**How it showed.** The encoder stopped, and the sources opened 120 epochs, a few milliseconds apart.

**Cause.** A source with no clip ranked itself as having the match even with no input, while the other moved above any source without input.

**Fix.** A source without pictures ranks lowest, and none ranks itself higher than its beacon shows.

**Test.** `StandbysSlate`.
