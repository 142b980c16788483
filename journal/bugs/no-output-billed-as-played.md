# A host with no output was billed as having played

**Found by** an independent check of the operator's tools.

**Showed.** With one twin's `outputs` forgotten and the other stopped, the decoders got 115 of 451 frames, and the report said 450.

**Cause.** An edge with no output was judged by its playout, as simulated edges must be.

**Fix.** In the program, a frame that no output took is missed, however many outputs there are. The wall has such an edge as `no_output`.

**Test.** `OwnEntriesTest.AnEdgeWithNoOutputPlaysNothing`.

**Left.** A twin that has only `[viewers]` counts as playing even with nobody watching, and so covers for the other's decoder.
