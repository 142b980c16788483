# A kill left half a frame in a recording

- **Found by** an independent check of the clients.
- **Showed as** 4 cut frames in 5 kills, and most later packets off the 188-byte grid.
- **Cause.** Linux ends a write at a page on a fatal signal, and the file was added to with no look at its end.
- **Fix.** `os/io/recording.cpp` removes a cut frame when the file is opened. The size shows most cuts. One page in 47 ends on the grid, so
  each write is first noted in an extended attribute. Without a note it goes back to the last picture's start. A file that does not end in
  transport packets is never shortened.
- **Tests.** `Recording.LosesOnlyAFrameThatWasCut`, `Recording.FindsACutThatFallsOnTheGridOfPackets`.
- **Cost.** Two more system calls a frame, on the recording's own thread. Until the next start the cut frame is still there.
- **Passed over.** A finishing process, as UDP has, would not survive a power cut. Treating every size on both grids as a cut would drop a
  whole frame at one clean restart in 1,024.
