# A restart of a source that reads a pipe logs a gap of another size

**Found** by an independent check, whose report follows. `tests/cases/sources/pipe-restart-gap-log-wrong.py` shows it.

When a source that reads a named pipe is restarted, the edge logs a gap of another size than the loss: 32 frames for 17. The report's count is right.

**Promise.** docs/promises.md, `gap log`: each frame is output or logged as a gap, once.

**How it shows.** The writer keeps the pipe open, and the source is away for 1 s. It then plays part of what waited in the pipe, so 17 pictures are lost. The log has 32, and in one run 2.

**Cause** (a guess). The new run's numbers go by the time that has passed, not by the stamps of the pictures that waited.

**How often.** 7 of 7; the control, with RTP, passes 2 of 2. The last release has it too.

No fix has been tried.

**Mended** with [the move onto the ledger](../source-on-the-ledger.md). The edge sizes the gap by the two frames' positions.
