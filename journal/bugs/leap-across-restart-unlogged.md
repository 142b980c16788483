# A leg's leap across an encoder's restart is in no gap

**Found** by an independent check, whose report follows. `tests/cases/sources/leap-across-restart-unlogged.py` shows it.

When a faster leg returns after a restart of the encoder that it missed, the source leaps to it, and the frames between are in no gap.

**Promise.** docs/inputs-outputs.md, Two legs: "When a leg that is over a second ahead returns, the source leaps to it, and the frames between are a gap". FRAME-5.

**How it shows.** One leg is 4 s behind. The faster is out for 4 s, across the restart. 107 pictures that the slower leg brings never play, and none is logged. Without the restart, the same 107 are all logged.

**Cause,** by reading. `Framer::State::resumes_after_loss` counts a leap only by a step forward in the stamps, and after a restart they are lower. The slower leg's later pictures are dropped as behind, and nothing counts them.

**How often.** 3 of 3 (one run logged 3 frames, on a busy machine). The control passes. Not brought in by d6591ff: the last release has it too.

No fix has been tried.

**Mended** by [waiting for the slower leg](../inputs-on-one-line.md#counting-what-is-lost), so the frames now play.
