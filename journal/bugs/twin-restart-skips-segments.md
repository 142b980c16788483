# A returning edge makes players skip what its twin has

**Found** by an independent check of the clients. Behind the example proxy, ffmpeg skipped 60 to 240 pictures at each restart of one twin.

**Cause.** An edge served its playlist from its first whole segment on. Players sit further back, found their segment gone, and jumped.

**Fix.** A playlist that began after segments that others list `lacks_past` until it spans three target durations, which is as far back as HLS lets a player start.
Until then an edge that has just started refuses the plain playlist, and `/health` says "no playlist yet". Blocking reloads are near the live edge, and are served.

**Tests.** `ViewerServerTest.AnEdgeThatStartsInMidFeed...` and `AnEdgeThatReturnsFromACut...`. The script's three players now skip nothing.

**Cost.** An edge that starts in mid-feed takes new HLS viewers after three target durations, not one segment: about 6 s with groups of 1 s, and 12 s with groups of 2 s.

**What failed.** The same refusal after a cut ended hls.js at an edge with no twin, since it falls back to the plain playlist and gives up after three tries. So after a cut
the short playlist is kept only from a proxy that asks for that: see [twin-gap-skips-segment](twin-gap-skips-segment.md). A proxy that does not ask can still make players skip there.
