# `slate off` with a held leg darkened the sites

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/slate-off-with-held-leg-goes-dark.py` shows it.

**How it showed.** They were dark for 2.9 s.

**Cause.** The slate closed when the keyframe arrived, and that was then held for the leg's shift.

**Fix.** The slate ends when the keyframe has passed the legs.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script.
