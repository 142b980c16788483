# Edges measured no other edge on a feed that needs a right

- **Found** by counting messages in the simulator, with 30 edges and eight feeds. Every edge warned `clock_servers_only` for seven of them, and told its
  operator to open a firewall that was open. Those feeds' skew was 3.9 to 4.8 ms, against 2.5 ms for the one that was open to all. No release has it.
- **Cause.** A host sends an edge nothing of a feed without its right, and an edge is now told only its own rights. So it took every other edge to have none.
- **Fix.** An edge probes those that the source names. It answers another edge only if that one's probe names the feed's timeline, which is random, or if it
  has probed that one itself. Skew is 2.5 to 2.8 ms again, and all play after 4.2 s, not 6.1.
- **The first try** went on probing an edge for two minutes after its right had ended, which `ANewTableOfRightsReachesAnEdgeThatHasNoneInFewCopies` caught.
  The source now takes such an edge off the rosters in its next round, and the edges that it chose itself only answer it.
- **Also closed.** Any peer could ask an edge what each tag meant, and so list its feeds. An edge now answers only a peer to which it has sent that tag.
- **What is left.** An edge can still tell which other edges take a feed that it has had itself, as its roster shows anyway.
- **Tests.** `FeedsTest.EdgesMeasureEachOthersClocksThoughNeitherKnowsTheOthersRight` and `AnEdgeShowsNoStrangerWhichFeedsItHas`.
