# A new port on the encoder's path cost frames

- **Found by** an independent check in the field: a frame and a discontinuity at each change of a NAT's port.
- **Cause.** A sender was known by its address and port alone.
- **Fix.** After 100 ms of silence, a newcomer is the same sender if its RTP source and sequence go on, or, on raw UDP from the same address, the counters of all PIDs and at least two.
- **Tests.** `RealSenders.AStreamThatGoesOnFromAnotherPortIsTheSameSender` and `AnotherStreamFromAnotherPortIsNot`.
