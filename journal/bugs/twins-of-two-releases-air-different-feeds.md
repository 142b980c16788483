# twins-of-two-releases-air-different-feeds

**Found** by an independent check of the mends to rights and matches, on real processes of `cc16a2d7`.

**How it showed.** Oslo's plan, made under the last release, gives it a match's feed from the kick-off on. One twin has been upgraded, and the other
not yet. The old one cuts at the kick-off, and the new one 5 s later. Right outcome: twins give each RTP number the same datagram, or the status shows
a trouble. With the argument `control`, the right begins 6 s before the kick-off.

**New: it takes one twin of 4bfc606f** (name that program in `LAST`) and one of the new code. The plan gives the site a feed from the kick-off on. The
old twin cuts at the kick-off, and the new one stays on the studio for 5 s more. From then on they give the same RTP numbers different datagrams
(about 1,270 in 19 s), and the status names no trouble with twins. 3 of 3; the control passes.

A stored plan that aired the match's first 5 s also loses them after the upgrade.

**Cause,** by reading: `add_matches` (core/control/offers.cpp) trims 5 s from a timed right whichever release the twin runs. Each twin makes a clean
cut, so neither sets `may_differ_from_twin`.

**Not yet mended.** `tests/cases/upgrade/twins-of-two-releases-air-different-feeds.py` shows it.
