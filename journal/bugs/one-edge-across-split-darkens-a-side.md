# One edge that reaches both sides of a split darkens one side

**Found by** an independent check of the core, in 3 of 3 runs. 0.3.0 has it too.

**Showed.** A split has a source, a relay and a site on each side, and one more edge reaches both. About 22 s in, one side goes dark.

**Cause, by reading.** The edge shows each source the other's epoch, so one gives way. It may not lead again while any edge is fed (`LeaderWatch::reason_to_lead`), which keeps the two from unseating each other for ever.
Its spares feed its side until its last sample of the leader's time is 20 s old.

**No fix was tried.** `sources/one-edge-across-split-darkens-a-side` is an expected failure.
