# Viewers got 503 for a match's first 8 s

**Found by** an independent check of outputs and viewers.

**Showed.** With groups of 2 s and a right to the match alone.

**Cause.** A new playlist waits to reach as far back as other edges', but none with that right has more.

**Fix.** It does not wait if the right began within the last 5 s.

**Tests.** `viewers/no-playlist-at-kick-off`, `NextMatch.ItsPlaylistWaitsForNoPastThatNoEdgeHas`.
