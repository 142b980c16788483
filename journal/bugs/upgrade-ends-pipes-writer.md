# An upgrade ended the encoder that wrote to a pipe

Found by an independent check of upgrades.

**Showed.** ffmpeg exited after one to three upgrades of the source.

**Cause.** The named pipe had no reader for a moment.

**Fix.** The pipe is inherited like a socket. What the old process had read and not yet signed is still lost.

**Tests.** The script of this name.

**Cost.** None.
