# An upgrade holed a recording

Found by an independent check of upgrades.

**Showed.** Beside a feed with a latency of 9 s, the recording lacked 86 frames.

**Cause.** The file was freed only when the whole old process ended, and frames wait 5 s for a file.

**Fix.** The file is closed and passed on at its own last frame.

**Tests.** `OutputHandover.ARecordingGoesOnWhileTheOldProgramStillRuns`, and the script of this name.

**Cost.** [Passing outputs](../passing-outputs.md) has the options, the cost and the wrong guesses.
