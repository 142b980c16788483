# A live pipe that opened with a backlog stayed 3 s late

- **Found by** an independent check of the clients, with `ffmpeg -i LIVE -c copy` into a named pipe.
- **Cause.** ffmpeg writes the 5 s that it has probed at once. The pipe was taken for a file and held to its stamps for good.
- **Fix.** The source reads up to 30 s ahead (`os/io/pipe_queue.h`). A writer that then keeps to the clock for 3 s by itself is live, and what
  still waits is dropped as a loss.
- **Tests.** `PipeQueue.*`.
- **Cost.** Up to 128 MiB for a pipe that is not live, and one gap for one that is. Its first 3 s or so still play late. A writer that is
  not live, gets ahead, and then runs within 7% of real time is taken for live too.
