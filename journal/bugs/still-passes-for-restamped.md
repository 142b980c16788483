# A slow leg of a still passed for a restamped one

**Found by** the random worlds: `mixed --any-options` 31400105.

**Showed.** 120 frames played twice, and hundreds left early or late.

**Cause.** A still's first keyframe seemed unique, so a leg 1.2 s behind was paired with one 2 s later. The check for a still needed a stamp on the next picture. We first guessed at a program that went back, and there was none.

**Fix.** Pictures without stamps show a still if they recur.

**Test.** `scenarios/pictures/still-with-few-stamps.toml`, which showed it before the fix.

**Cost.** None is known.
