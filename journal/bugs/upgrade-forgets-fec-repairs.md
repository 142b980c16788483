# An upgrade forgot the FEC's repairs

Found by an independent check of connectors.

**Showed.** With one datagram in 23 lost, two upgrades cost 20 frames.

**Cause.** Only the media socket had a history.

**Fix.** The FEC ports have one too, which is replayed in step with the media.

**Tests.** `LegHandover.KeepsTheDelayAndTheRepairsOfItsFec`, and the script of this name.

**Cost.** [Passing inputs](../passing-inputs.md) has the options, the cost and the wrong guesses.
