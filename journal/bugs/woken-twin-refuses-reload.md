# A woken twin calls a sound reload a bad request

**Found** by an independent check, whose report follows. `tests/cases/hosts/woken-twin-refuses-reload.py` shows it.

For 1.2 s after a freeze, a twin answers a sound LL-HLS blocking reload with 400, which the example proxy passes to the player (97e32fb).

Promise: docs/viewers.md: "a player may change edge between any two requests"; with `Lockstep-Gaps: refuse` an edge that is cut off or has a gap "answers 503".

How it shows: the twin is stopped for 6 s and woken. A reload for the part that the other twin hints at gets 400 six times in 1.2 s, then 503. Seen once through examples/nginx.conf, which does not try the
next edge on a 400; the next plain playlist then had MEDIA-SEQUENCE 27 after 28. I did not try what hls.js or Safari make of it.

Cause (from reading): on waking, the edge packages the frames that it still held, so its old playlist gets a new `made_at`, and has_fallen_behind is false for a target duration (app/viewers/feed_service.cpp, answer_for_playlist).
kTooFarAhead is then answered before `refuses_gaps` is looked at.

How often: 3 of 3; control (no freeze) 2 of 2 pass. Load 72 on 32 cores.

**Fix.** To a proxy that sends `Lockstep-Gaps: refuse`, a reload that is too far ahead is always a 503, since only the proxy can find out whether another edge has got that far. If none has, its second pass gets the 400.

**Test.** `ViewerServerTest.AReloadThatIsFarAheadIsLeftToAProxysOtherEdges`, which fails without the fix.

**Cost.** A reload that really is bad is put to each edge once.

**Left.** A player that changes edge by itself, with no proxy, still gets the 400 for that second.
