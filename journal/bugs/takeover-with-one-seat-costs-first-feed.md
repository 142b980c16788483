# A takeover with room for one copy of each feed costs the first feed most (open)

**Found** by an independent check of sources. `tests/cases/sources/takeover-with-one-seat-costs-first-feed.py` showed it in 2 of 3 runs: the first of four feeds lost up to 37 frames, and none with no stated uplink.
0.3.0 passed its two runs, so it may be a regression.

**Cause.** Not traced. No mend was tried.
