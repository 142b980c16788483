# Changing an edge's only output made it look dark for 5 s

**Found by** an independent check of the operator's tools.

**Showed.** Three reloads cost the decoders nothing, but `/health` failed for 14 s and the report had 6 frames missed.

**Cause.** What the old output had delivered in its last 100 ms was never read, so those frames waited 6 s for an answer.

**Fix.** An output that is taken away tells its deliveries until it has ended.

**Test.** `Outputs.OneThatAReloadTakesAwayStillTellsWhatItDelivered`.
