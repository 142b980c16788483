# A whole lump of sound that raw UDP loses is not logged

**Found** in the simulations for [sound-false-gap-full-datagram](sound-false-gap-full-datagram.md). `tests/cases/sound/raw-lost-lump-unlogged.py` shows it: 3 lumps are lost and none is logged.

**Cause.** ffmpeg's lumps are often 16 packets, so the sound's counter runs on, and the lumps on both sides are whole. The longer step looks like the start of a silence. A table's counter shows the loss only after the next cut.

**Not tried.** The cut could wait for the next tables, as a picture does. Blaming the step afterwards was rejected by reading, since any small loss just after the sound falls quiet would log a false gap.

**A limit.** Two worlds give the source the same bytes at the same times, so [docs/limits.md](../../docs/limits.md#what-an-input-cannot-show) states it, and the script is gone.

**Open again.** An independent check found the argument unsound for this script, since a table's counter shows the loss.

**Mended.** The cut now waits for the next tables, as a picture does ([the journal](../inputs-on-one-line.md#counting-what-is-lost)).
