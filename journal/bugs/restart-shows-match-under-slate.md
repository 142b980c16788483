# A source that restarted under `slate on` aired the match

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/restart-shows-match-under-slate.py` shows it.

**How it showed.** With an old or empty disk, 20 to 24 pictures of the match played at each restart.

**Cause.** The command acted in the legs. What had passed them before the log arrived was published afterwards.

**Fix.** The command is checked where frames are signed, and all unsigned input is dropped when the slate goes up.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `hold_slate_through_fault` of `RandomSlates`, in virtual time.
