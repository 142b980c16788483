# A short dropout at a switch darkens the channel until the next keyframe

Found by an independent check of the mends to channels.

**Showed.** A dropout of 0.4 s cost 176 frames, where it had cost 7.

**Cause.** It is the price of [the rule that a feed which has left never comes back](old-feed-returns-in-blackout.md).

**Not mended.** The script of this name is an expected failure.
