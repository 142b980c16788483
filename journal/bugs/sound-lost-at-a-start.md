# Sound that lost its tail just after a source's start played cut short

**Found by** the random worlds: `splits --any-options` 31300083.

**Showed.** A frame of scrambled sound had 1,316 of its 2,632 bytes.

**Cause.** The counter jumped at the first start that it had seen, which passed for a muxer that counts each piece afresh.

**Fix.** A counter's first jump is a loss if the piece before it has shown no end.

**Test.** `scenarios/pictures/sound-lost-at-a-start.toml`, which showed it before the fix.

**Cost.** Such a muxer can lose one frame at a source's start, if it shows no ends either.
