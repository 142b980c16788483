# A region that was cut off with its relay aired a blacked-out feed

**Found by** an independent check of a match day.

**Showed.** A switch was confirmed during the cut. Afterwards the sites gave out up to 14 frames of the old feed.

**Cause.** Any relay counted as touch with the log, even one that was itself cut off.

**Fix.** [Frames name the log](../frames-name-the-log.md), which also has the cost. That mends a switch given just before a cut too, which could be 3 s late.

**Tests.** `matchday/cut-off-region-shows-blackout`, `Switches.HoldWhereTheFeedIsBackBeforeTheLog`.
