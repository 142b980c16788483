# `slate off` showed the backup encoder

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/slate-off-shows-backup-encoder.py` shows it.

**How it showed.** 100 of its pictures played, though the main encoder worked.

**Cause.** The slate gave way to the first keyframe of any leg.

**Fix.** The legs choose as if there were no slate, and the slate ends at a keyframe of what they chose.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script.
