# A takeover from a slate began at no keyframe

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/takeover-from-slate-at-no-keyframe.py` shows it.

**How it showed.** 50 pictures of the match played before their keyframe.

**Cause.** The standby's input was still placed by a picture from before the slate, so its start was no cut.

**Fix.** A source that takes the lead in a slate raises its own, which ends at a keyframe like any other. One that has no clip, or follows a looped file, starts a new run.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `rest_encoder` of `RandomSlates`, in virtual time.
