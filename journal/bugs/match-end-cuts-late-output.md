# A right to a match ended before a delayed output, or HLS, had had its last frames

Found by an independent check of the operator's tools. An output with `offset=800ms` lacked 19 frames, and HLS at least 20, with no gap logged.

**Cause.** The right lasted until the last frame's deadline. Then the edge dropped what its outputs still waited for, and all that it had made for viewers.

**Fix.** The plan's table says how late each edge's last output leaves, and its right to a match lasts that much longer. When the right runs out with its match, the open segment is
ended under a name of its own, the playlist gets its end tag, and both are served for 30 s more. A withdrawal still closes all at once.

**Weighed and left.** To let the outputs finish after the feed has closed would have left those frames out of the record. To lengthen every site's right by the largest offset would give all of them 0.8 s more of what follows.

**Tests.** `PlanTest.ARightToAMatchLastsUntilAnEdgesLatestOutputHasHadIt`, `Cataloguer.AFinishedFeedListsItsLastFrameUnderANameThatNoOtherBytesHave`,
`ControlTest.OnlyARightThatRunsOutWithItsMatchLeavesViewersTheEnd`.

**Cost.** Such an edge's other outputs play that much longer past the match. An offset that only the host's own file has is not covered.
