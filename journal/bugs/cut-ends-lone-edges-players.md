# A cut of 6 s ends ffmpeg's player at an edge with no twin

**Found** by an independent check of the fix for [cut-off-edge-playlist](cut-off-edge-playlist.md), which caused it.

**Cause.** The plain playlist was refused after one target duration, and ffmpeg ends at the first refusal.

**Fix.** It is refused after three, by when a player has run dry anyway. A proxy that has another edge is refused at once. Both scripts pass.

**Left.** A longer cut still ends ffmpeg. The manual promises that 503, and an edge cannot tell a lone player from a proxy that does not send the header.

**Test.** `ViewerServerTest.APlaylistThatStandsStillIsRefusedOnlyIfOtherEdgesMayBePlaying` holds the refusals, and that the plain one comes no sooner.

**It came back.** The script failed in 3 runs of 3. The edge was playing again after 5.3 s, but needed up to two more for a new playlist, and refused the old one from the
sixth. An edge that plays again now has two more target durations.
