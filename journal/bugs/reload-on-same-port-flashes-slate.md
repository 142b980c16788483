# A reload on the same port put the slate up

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/reload-on-same-port-flashes-slate.py` shows it.

**How it showed.** About 190 pictures of the slate replaced the match.

**Cause.** The closed leg took the time of its last picture with it.

**Fix.** The source keeps that time, whatever becomes of the legs.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `reload_under_match` of `RandomSlates`, in virtual time.
