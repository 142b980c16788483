# With two muxers, the lead's return to the faster source skips the difference

**Found** by an independent check, whose report follows. `tests/cases/sources/two-muxers-lead-back-skips.py` shows it.

F, also before (22 frames): with two muxers, the lead's return to the faster source skips the whole difference between the inputs: 21 pictures at 0.7 s, 3 at 0.1 s.
Promise: SOURCE-3 (at most 12 frames); docs/redundancy.md, "a takeover goes on with the next picture" and "an input up to 6 s ahead: frames leave 4% faster".
Shows: the source is cut off for 3 s and then follows; 5 s later the lagging standby is killed. The source leads from the right number, and edges log its first 21 frames as a gap.
A faster source that has never led loses none.
Cause (likely, not confirmed): take_lead in source.cpp sets capture_offset from shadow_.lag() only if `!zero`. A source that has led may still have a `zero` from then, and no landmark
of another muxer's corrects it, so its frames are due before those already played.
How often: script 2 of 2 at 2fc17ad, and 3 of 3 other runs. Control (one muxer's bytes) passes.

**Mended** with [the move onto the ledger](../source-on-the-ledger.md). Landmarks are matched by their pictures, so the line of time is measured across two muxers too.
