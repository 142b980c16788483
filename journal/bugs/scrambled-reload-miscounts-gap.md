# scrambled-reload-miscounts-gap

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** A scrambled feed, with a PCR on every third picture, comes by RIST. Six times the operator shortens the input's `buffer` from 2 s
to 0.3 s by a reload, and sets it back. Right outcome: as with a clear feed, the pictures that each reload skips are logged as a gap, give or take an
estimate's error. With `control` the feed is clear.

**Seen.** RIST `buffer` from 2 s to 0.3 s costs 60 pictures, and mostly 9 are logged. The way back costs 9, and mostly 60 are logged. 3 runs of 3. A
clear feed is exact (2 of 2).

**Cause (by reading, not traced).** If a picture beside the seam has no PCR, the loss is counted by capture times, which ignore the change.
`comes_sooner` (`Input::State::open`, src/os/io/input.cpp) is never negative, and `Framer::State::handle_restart` applies it only to `last_picture_`.

**Not yet mended.** `tests/cases/inputs/scrambled-reload-miscounts-gap.py` shows it.
