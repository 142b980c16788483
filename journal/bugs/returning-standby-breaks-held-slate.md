# A standby that had missed `slate on` aired the match

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/returning-standby-breaks-held-slate.py` shows it.

**How it showed.** When its cut healed it unseated a sound leader, and sites played 4 to 15 pictures of the match.

**Cause.** Its spares of the match contradicted the slate, so it took the lead, and published its backlog.

**Fix.** The slate's epoch ends the standby's spares. A source that takes the lead under `slate on` drops its backlog. If it has led part of the set meanwhile, the source that holds the slate moves above it, and edges that were on the slate refuse its match.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `hold_slate_unheard` of `RandomSlates`, in virtual time.
