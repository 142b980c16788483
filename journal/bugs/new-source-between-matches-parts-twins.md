# A new source between two matches parted every edge's RTP numbers

**Found by** an independent check of what receivers get.

**Showed.** 590 of 594 frames had several numbers, with no trouble.

**Cause.** Nobody told the source of the old count, and each output counted on from its own last datagram.

**Fix.** On another timeline an output goes forward to the feed's count, as it does after a restart.

**Tests.** `record/new-source-between-matches-parts-twins`, `Cutter.ItGoesForwardToAnyOtherCountAndThenAgreesWithANewEdge`.

**Cost.** Up to three jumps at the start of that match, also at a lone edge.
