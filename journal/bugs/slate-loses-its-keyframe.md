# With two sources, half of all slates lacked their keyframe

**Found** by an independent check of the record of outputs. `tests/cases/record/slate-loses-its-keyframe.py` shows it.

**How it showed.** They began at the clip's fourth or fifth picture, with no gap logged.

**Cause.** The splicer took the slate for a break in the input, borrowed the match from the standby, and dropped the slate's pictures of that time.

**Fix.** The cut is made after the splicer, which never sees a slate.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `hold_slate` of `RandomSlates`, in virtual time.
