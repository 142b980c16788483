# What a pipe skips is counted as one picture, if it spans two streams (open in part)

**Found** by an independent check of the clients. A clip of 10 s was copied into a pipe, and a live encoder followed. The source dropped the 238 pictures that
still waited, as the manual says. The edge logged one, and nothing named the skip.

**Cause.** The queue said only that something was missing. The source counts lost pictures by their stamps, and those of two streams tell nothing.

**Mended in part.** The source now logs `input_trouble` with the seconds that it skipped. `PipeQueue.ALiveWriterThatOpensWithABacklogIsSoonOnTime` checks the figure.

**Left.** The edges' gap and the report still say one frame. A count from the queue would have to pass through the legs' merge, the splicer and the framer, and it would
charge the sites with 8 s of pictures for a time in which they played without a break. `cases/pipe-skip-unlogged.py` shows it, as an expected failure.
