# Legs with bars or tone were merged out of order

- **Found by** an independent check of the clients. Of 600 pictures, 66 were not the encoder's and the order stepped back 31 times.
- **Cause.** Any equal datagram lined a leg up anew, even one whose count was exact.
- **Fix.** Only a datagram with an anchor lines a leg up, and a leg stays so until it differs under some number. A raw leg's count slips at a loss, so
  it fills a hole only if it agrees at both ends.
- **Test.** `LossyLegs.AreNotMisledByContentThatRecurs`.
- **Cost.** Legs line up at the next picture, not the next datagram; without pictures, after a second of sound.
