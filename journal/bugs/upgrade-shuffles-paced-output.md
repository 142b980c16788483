# An upgrade broke two pictures at a paced output

Found by an independent check of upgrades.

**Showed.** With `pace=1` and a constant rate, three upgrades in four broke two pictures, and RTP numbers stepped back. Nothing was logged.

**Cause.** The old process sent the packets that waited for the next frame only as it closed, after the new one had begun that frame.

**Fix.** Each output is passed on at its own last frame, with those packets and its numbers. The new one writes nothing before that.

**Tests.** `Cutter.UpgradesAtAnyMomentChangeNothingThatAReceiverGets`, `OutputHandover`, and the script of this name.

**Cost.** [Passing outputs](../passing-outputs.md) has the options, the cost and the wrong guesses.
