# When a split healed, a slate unseated the match

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/healed-slate-unseats-the-match.py` shows it.

**How it showed.** A site that had the match all along lost 53 to 60 pictures, and played up to 13 of the slate.

**Cause.** A slate counted as input, so the higher epoch won.

**Fix.** The source with the match moves above the other, and edges keep the match meanwhile.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `part_standby_without_input` of `RandomSlates`, in virtual time.
