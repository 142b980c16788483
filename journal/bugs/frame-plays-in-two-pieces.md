# A frame left the edges in two pieces

**Found** by an independent check of the documented limits. `tests/cases/leads/frame-plays-in-two-pieces.py` shows it.

**How it showed.** The encoder's line stalled for 900 ms between a picture and its sound. The picture left on time, the last 1,880 bytes 900 ms later, and nothing was
logged.

**Cause.** Silence ends a frame whose picture is whole. What came afterwards was signed as a frame of its own.

**Fix.** What lies between such a frame and the next picture is marked as damaged if it was held up: if it came over 125 ms after that picture was due by its stamps. The
source logs it, and edges log a gap. The tables between the pictures of a slide show are in time, and sound that goes on without pictures is no rest, so both still play.

That proved too eager, and [the limit is now 700 ms](encoders-hiccup-costs-viewers-a-second.md). A skipped rest also costs HLS viewers its segment.

**Test.** `Framer.TheLateRestOfAFrameIsSkipped`.

**Cost.** A few packets of sound or tables at such a stall, and one frame in the report.
