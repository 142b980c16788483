# One data track stopped all checks of a feed's content

**Found by** an independent check of the connectors.

**Showed.** With a 302M track of SMPTE 337 bursts, 25 s of black and silence raised nothing.

**Cause.** One run of ffmpeg decoded all tracks, and its failure discarded them all.

**Fix.** After such a failure each track gets a run of its own, and `content_unchecked` names those that fail.
A review had read that ffmpeg 9 lacks `-vsync`, and its successor came only with 5.1. The pictures are now stamped a second apart, which needs neither. With 5.1 that gave the same bytes; 9 was not run.

**Test.** `connectors/data-track-blinds-content-checks`, `SampleDecoder.ATrackThatCannotBeDecodedCostsOnlyItsOwnCheck`.

**Cost.** Such a feed takes one more run for each track, in idle time.
