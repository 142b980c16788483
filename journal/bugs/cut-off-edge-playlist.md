# A cut-off edge answers 200 with a frozen playlist

**Found** by two independent checks, of the clients and of a cluster's record. A proxy never asked the twin.

**Cause.** Only a blocking reload was asked whether the edge had fallen behind.

**Fix.** Playout tells the outputs why it has run dry. If the cause is the edge's own and the playlist has stood for three target durations, the plain playlist is a 503 too.
Age alone would not do: when the encoder pauses, every edge's playlist stands still, and ffmpeg ends at the first 503.

**Test.** `ViewerServerTest.APlaylistThatStandsStillIsRefusedOnlyIfOtherEdgesMayBePlaying`.

**Cost.** Players of an edge with no twin get a 503 in a cut that outlasts those, as the manual always said. Some then give up, where they used to wait.

**What failed.** The test passed while the script did not: the node wraps the output, and did not pass the new call on.
