# stale-slate-on-unseats-the-match

**Found** by an independent check of the mends to slates, on real processes of `cc16a2d7`.

**How it showed.** Two sources have one encoder, with a keyframe every 4 s. Under `slate on`, the standby, a relay and rome are parted from the rest.
The operator turns the slate off, and oslo has the match again. The split heals. That is done up to three times. Right outcome: oslo keeps the match.
In `control` the slate is turned off before the split.

**Not new.** The last release shows it too (2 of 2).

**Seen.** 3 of 3, within three healings. With groups of 4 s, a site that was never parted from the leader plays 211 to 222 pictures of the slate in
place of the match. The control passes.

**Cause (by reading, not traced).** `Source::own_rank` (src/core/source/source_slate.cpp) gives `kHoldsSlate` by the source's own log, however old. So
in `Source::yield` the leader with the match gives way, though it knows of the later `slate off`.

**Not yet mended.** `tests/cases/sources/stale-slate-on-unseats-the-match.py` shows it.
