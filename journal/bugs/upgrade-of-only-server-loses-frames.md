# Upgrading a source with one edge and no relay lost frames

Found by an independent check of the operator's tools.

**Showed.** Each of 12 upgrades on loopback cost 2 to 16 frames.

**Cause.** One edge cannot lock a source's clock, so the new program waited 1.2 s before it led.

**Fix.** It trusts the old program's clock. Four upgrades then cost no frame.

**Tests.** `SourceUpgrade.NeedsNoRelayOrSecondEdge`, and the script of this name.

**Cost.** [Passing inputs](../passing-inputs.md) has the options, the cost and the wrong guesses.
