# An edge with an empty disk fed a taker that had no right

**Found by** an independent check of connectors.

**Showed.** On lossy lines, such takers got 39 pictures in 80 starts.

**Cause.** An edge that has no view yet looked like one in a set with no rights, where every feed is open.

**Fix.** [Frames name the log](../frames-name-the-log.md), and an edge starts out of touch. The takers' rights are read ten times a second, so they bear the position at which they were read.

**Tests.** `connectors/new-edge-feeds-taker-without-right`, `TakersGate.OpensOnlyByRightsThatAreAsNewAsTheFrame`.
