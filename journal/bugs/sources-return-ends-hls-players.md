# A source's return from a cut ended every HLS player

**Found by** an independent check of outputs and viewers.

**Showed.** All edges answered 503 for 1.3 s, and 4 of 4 players ended.

**Cause.** The hole in the frames' numbers was taken for this edge's own.

**Fix.** A hole that follows the stall `no word from the source` is every edge's.

**Tests.** `viewers/sources-return-ends-hls-players`, `NextMatch.ItsPlaylistWaitsForNoPastThatNoEdgeHas`.
