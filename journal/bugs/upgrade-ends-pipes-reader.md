# An upgrade ended a pipe's reader

Found by an independent check of upgrades.

**Showed.** ffmpeg saw the end of its input and exited.

**Cause.** The old process closed the named pipe before the new one opened it.

**Fix.** The pipe is inherited like a socket.

**Tests.** `OutputHandover.APipeHasAWriterThroughout`, and the script of this name.

**Cost.** [Passing outputs](../passing-outputs.md) has the options, the cost and the wrong guesses.
