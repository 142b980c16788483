# Sources did not take each other's RTP and HLS numbers

- **Found by** the random worlds with `--input-lag`: 18 of 120 `splits` gave a segment two numbers, and in one an edge's count fell.
- **Cause.** A source knows the other's numbers by a frame and its time, within 1 s, so inputs that were further apart never matched. Each takeover then
  began a new count of segments.
- **Fix.** An input that is far off is numbered by the feed's times, and numbers that wait for their frame are kept for 10 s of lag.
- **Test.** `Input.SourcesWhoseInputsAreOverASecondApartNumberSegmentsAlike`. `Lagging.SegmentsAreCountedOnThroughATakeover` was written first, and passes
  without the fix too.
- **Cost.** None measured.
- **Left.** 7 of those 120 worlds still give a segment two numbers. With a lag, twins' RTP sequences can differ for a few seconds after a dropout.
