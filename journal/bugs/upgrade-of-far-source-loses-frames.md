# Upgrading an only source lost frames at a short latency

Found by an independent check of upgrades, and earlier by the simulator.

**Showed.** Edges missed 18 to 29 frames at 900 ms with relays 370 ms away, and 7 at 250 ms with a relay nearby.

**Cause.** The new program waited for a peer to bear its clock out, and then for 260 ms of silence. A source never refused.

**Fix.** It trusts the old program's clock and signs at once. It refuses if the latency is under 50 ms plus 2.5 round trips to a child.

**Tests.** `SourceUpgrade.NeedsNoLongLatencyBesideARelay`, `SourceUpgrade.OfAFarSourceCostsNoFrameOrIsRefused`, and the script of this name.

**Cost.** [Passing inputs](../passing-inputs.md) has the options, the cost and the wrong guesses.
