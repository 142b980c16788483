# Each upgrade added the FEC's delay again

Found by an independent check of connectors.

**Showed.** Frames left 551 ms late, then 1,047 and then 1,563 ms, while the log said 550.

**Cause.** The new program kept the frames' times, with the delay in them, and learned the delay afresh.

**Fix.** The delay is noted in the FEC port's history, and the new decoder starts with it.

**Tests.** `LegHandover.KeepsTheDelayAndTheRepairsOfItsFec`, and the script of this name.

**Cost.** [Passing inputs](../passing-inputs.md) has the options, the cost and the wrong guesses.
