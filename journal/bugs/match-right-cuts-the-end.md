# A site with the right to a match never got its last seconds

Found by an independent check of the operator's tools.

**Cause.** A match is a span of capture times, but the right ended at `until` by the present date, one latency before the last
frame was due.

**Fix.** Each node extends a right to a match by the latency that the feed's source signs, and 300 ms. The longest latency, as a
fixed tail, would have given away 9 s of what follows.

**Test.** `FeedsTest.ARightToAMatchLastsUntilItsLastFrameHasPlayedAndNoLonger`.

**Cost.** A site plays under 300 ms past the match, and is sent one latency of what follows.
