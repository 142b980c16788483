# What a pipe skips is counted as one picture, if it spans two streams

**Found** by an independent check of the clients. A clip of 10 s was copied into a pipe, and a live encoder followed. The source dropped the 238 pictures that
still waited, as the manual says. The edge logged one, and nothing named the skip.

**Cause.** The queue said only that something was missing. The source counts lost pictures by their stamps, and those of two streams tell nothing.

**Mended in part.** The source now logs `input_trouble` with the seconds that it skipped. `PipeQueue.ALiveWriterThatOpensWithABacklogIsSoonOnTime` checks the figure.

**Left at first.** The edges' gap and the report still said one frame. A count from the queue would have to pass through the legs' merge, the splicer and the framer, and it would
charge the sites with 8 s of pictures for a time in which they played without a break. `tests/cases/inputs/pipe-skip-unlogged.py` shows it, as an expected failure.

**Fix.** The queue counts the pictures that it drops, as the framer would have cut them. What follows is a new sender that bears the count, and the intake leaves that many places.

**Tests.** `PipeQueue.CountsThePicturesThatItSkipsOfEveryStream` and `Intake.PicturesThatTheTransportHasCountedHavePlacesWhateverTheStamps`.

**Left then.** The edges now log the gap exactly, 232 for 232 in that script, but the report counts none of them. `GapTimer::count` takes numbers for damaged frames as guesses, and
counts by time when there are more than the pause had room for. Here there was no pause. To tell these from guesses, the count needs a cause of its own on the wire.

**Cost.** A skip of under a second is now a discontinuity too.

**To try.** The wire may say enough already: `lost_before` on a discontinuity comes only from a count, a leg of the same stream, or stamps that account for the silence. `GapTimer::room_before` could take it as the least room.
By reading, that would also put a leap over sound alone, or over more than 5 s of pictures, into the report.

**Fix in the report.** That was done: a frame that begins a stream hands its `lost_before` to `GapTimer`, as the least room before it.
`OwnEntriesTest.PicturesThatAPipeSkippedAreMissedThoughThereWasNoPause` shows it. The skipped pictures take no time in the report, so played and missed frames can add up to more than a span has room for.
If the edge does not play that first frame, the gap is still counted by time.
