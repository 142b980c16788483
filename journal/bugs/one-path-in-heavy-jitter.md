# Edges with one path in heavy jitter, after the source restarts (open)

Found by sweeps of random worlds. With no relay, no links between edges and 19 to 27 ms of jitter, the feed hides the floors of each edge's only path. A restarted source cannot
measure through it, so the edges go by their oscillators, unlock, and sometimes lock again too far apart.

`mixed` 903319, 901021, 900885, 902237 and 900283 now stay inside the gate, the last two by under 0.4 ms, but no rule was aimed at them, so that may be chance. All but 902237 miss 5 to 17% of
their frames; 903319 missed only 2 frames before. On ten seeds of the world of 901021, 15.5% are missed against 16.3%, and the worst skew is 14.9 ms against 19.3. All are simulated.

Taking the feed's own wait for a route kept edges playing, and broke the gate: see [back-on-a-longer-route.md](back-on-a-longer-route.md).
