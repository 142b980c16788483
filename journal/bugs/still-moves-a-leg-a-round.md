# A still that went back let a slow leg repeat it

**Found by** the random worlds: `splits --any-options` 31300049.

**Showed.** 42 frames played twice.

**Cause.** A program went back by about the leg's lag. The leg's past was compared without stamps, and in a still that fits any lag.

**Fix.** The past is compared with its stamps too, and either comparison can keep the leg in its round.

**Test.** `scenarios/pictures/still-goes-back-by-a-legs-lag.toml`, which showed it before the fix.

**Cost.** None is known.
