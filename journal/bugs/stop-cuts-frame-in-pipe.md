# A stop left half a frame in a pipe

**Found** by an independent check, whose report follows. `tests/cases/outputs/stop-cuts-frame-in-pipe.py` shows it.

A stop, or a reload that closes the output, leaves part of a frame in a named pipe whose reader has paused, and all that the reader gets afterwards is off the 188-byte grid.

**Promise.** The brief: "No partial or corrupted frames are output". docs/inputs-outputs.md lets a pipe's frame wait 5 s, so a reader may pause.

**How it shows.** 8 Mbps goes to a named pipe, and `cat` pauses for 4 s. In the pause the edge gets SIGTERM and is started again. The reader gets 32,768 bytes of a cut frame, then
the new run's frames: 37,980 of 58,653 packets are off the grid. It sees no end of file between the runs, as it is still behind. Nothing is logged of the cut. Two reloads (`reload`) do the same.

**Cause** (by reading). `FileWriter::send` lets a pipe take part of a frame, in pages. `Output::wait_for_room` throws "it is blocked" once the output is stopping and has been blocked for 0.5 s,
even inside a frame. Only a recording is mended at the next open. The writer could start a frame only when the pipe has room for all of it (F_GETPIPE_SZ less FIONREAD, with slack for pages).

**How often.** 3 of 3, `reload` 1 of 1; the control passes 2 of 2. The last release has it too.

- **Fix.** A frame begins in a pipe only when all of it fits, so a kill cuts none either. A pipe counts in pages and tells only bytes, so the writer takes the unread bytes to fill twice their size.
- **Test.** `Outputs.APipeTakesAFrameWholeOrNotAtAllAndStillFindsItsReaderGone`.
- **Cost.** A pipe holds about 0.5 MB for a paused reader, where it held 1 MB. At 8 Mbps a reader may pause for half a second less. While it does, the output tries again every 0.25 ms.
- **Nearly missed.** A writer that never writes never learns that the reader has gone, so it asks for that too.
- **Left.** A frame that is larger than the pipe, 1 MiB, can still be cut. So can one of a paced output.

**Looked at again.** A stop does not cut a paced frame: `stop-cuts-paced-frame` had whole frames after six of six, and a pipe cannot be paced.
A frame that is larger than its pipe must be begun before there is room for its end. If the reader then pauses, a stop can only cut it or wait without limit. The one other way is never to send such frames.
