# A standby's spares took the place of the slate's keyframe

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/spares-displace-slates-keyframe.py` shows it.

**How it showed.** With the standby's input 100 ms ahead, the slate began at its picture 5 or 6.

**Cause.** The standby signed the match's next pictures under the slate's first numbers.

**Fix.** The cut opens an epoch, and a source that knows of `slate on` signs no spares.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `hold_slate` of `RandomSlates`, in virtual time.
