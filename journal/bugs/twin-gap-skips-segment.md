# One twin's short cut makes players skip segments that the other has

**Found** by an independent check of the clients, from a lead. 19 of 85 playlists from the proxy tagged as gaps what it served whole.

**Cause.** An edge tags what it missed, and a player obeys the tag without asking, so the proxy's rule for a 404 never comes into play.

**Fix.** The edge cannot know whether there is a twin behind the same proxy, and without the tag the players of a lone edge would wait on a 404. The proxy knows. It now sends
`Lockstep-Gaps: refuse`, gets a 503 for a playlist with a gap, tries the other edge, and asks again without the header if both refuse. `examples/nginx.conf` does so.

**Tests.** `ViewerServerTest.AProxyThatHasOtherEdgesIsGivenNoPlaylistWithAGap`, `Players.NginxGivesThePlaylistOfTheEdgeThatHasMissedNothing`.
The finder's script had the old example's rules written into it; the one in `cases/` reads the shipped example.

**Cost.** A proxy set up from the old example must be given the new one.

**What failed.** With both twins restarted 3 s apart, the second pass gave hls.js their two short playlists in turn, and it met holes in 4 runs of 5. That was first blamed on
the number of tries; nginx's access log showed the truth. The second pass now keeps to one edge.
