# An SRT reconnection stops browsers

**Found** by an independent check that followed other relays' bug reports. A gateway that came back in mid-group gave `live.ts` 90 pictures whose references were missing.

**Cause and fix** are those of [stream-after-change-of-sender](stream-after-change-of-sender.md), and so is the test. The script now finds none.

**Left.** The pictures lost at the seam still get no gap in the edge's log.
