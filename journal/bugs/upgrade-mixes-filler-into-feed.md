# An upgrade mixed filler into the feed

Found by an independent check of upgrades.

**Showed.** With `fill=1` beside a later output, about 38 RTP numbers were used twice.

**Cause.** The old process sent filler to one output until it had served the last of the others.

**Fix.** An output's thread ends at its own last frame, and passes the pacer's place on.

**Tests.** `Cutter.UpgradesAtAnyMomentChangeNothingThatAReceiverGets`, `OutputHandover`, and the script of this name.

**Cost.** [Passing outputs](../passing-outputs.md) has the options, the cost and the wrong guesses.
