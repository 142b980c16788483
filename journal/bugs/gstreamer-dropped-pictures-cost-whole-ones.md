# Pictures that GStreamer dropped cost the one before them

**Found by** an independent check of connectors. 0.3.0 has it too.

**Showed.** On RTP and SRT, with nothing lost, 28 frames were logged as damaged and 5 whole pictures were skipped in 24 s.

**Cause.** With `alignment=7`, a picture's tail waits for later sound to fill its datagram. A picture that stopped for as long as the stamps then skip counted as joined to another's tail.

**Fix.** That is no sign if the picture has exactly its stated length, and the transport counts its losses.

**Test.** `HiddenLoss.ALateTailIsNoSignIfItMeetsTheStatedLengthAndTheTransportCountsLoss`, which skipped 9 pictures before, and `inputs/gstreamer-dropped-pictures-cost-whole-ones`.

**Cost.** This relaxes a check. Behind a gateway from UDP to RTP, a loss of a multiple of 16 packets that joins two pictures into exactly the first one's length needs another sign.
On raw UDP the sign still counts, so this muxer still loses those pictures there.
