# Filler left the feed's RTP numbering for good

- **Found by** an independent check of the clients: after an encoder's restart, a restarted twin stepped back by 325, and every later number
  had other bytes at the two twins.
- **Cause.** Filler took numbers that the source never counted, so the edge counted on by itself.
- **Fix.** The source signs, with a constant-rate frame, how many packets would have fitted its input's pauses and damaged frames. An output
  that fills adds that. An edge with a `site` that gets ahead all the same, as through a longer latency, jumps forward to the feed's numbers.
- **Tests.** `Cutter.AfterFillerItCountsByOnesAndAsAnEdgeThatHasJustStarted`, `Cutter.ATwinThatHasFilledALongerLatencyComesBackToTheFeedsNumbers`.
- **Cost.** 8 bytes a frame on constant-rate feeds. The jumps reset a receiver's jitter buffer, so an edge without a `site` does not make
  them, and stays ahead by what it filled of a longer latency.
- **Passed over.** Leaving out the feed's own null packets to fall back into line would change the frames' bytes.
- **Left.** If the encoder's stamps stand still through a pause, the output holds its own until they have caught up with the filler's.
