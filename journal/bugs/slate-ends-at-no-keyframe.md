# A slate ended at no keyframe

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/slate-ends-at-no-keyframe.py` shows it.

**How it showed.** With 200 bytes of SEI in each picture, up to 183 pictures played before a keyframe.

**Cause.** A leg judged by the first packet, and took "may be a keyframe" for "is one".

**Fix.** The slate goes by the framer, which reads on to the first slice.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script.
