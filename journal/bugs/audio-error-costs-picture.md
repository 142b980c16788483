# On raw UDP, an error in the sound cost the picture around it

- **Found by** an independent check of the clients: 12 of 12 such frames were skipped.
- **Cause.** A jump in the sound's counter inside a picture was always taken for lost datagrams, which may have held 16 packets of video.
- **Fix.** Not if both packets came in one datagram, nor if the picture states its length.
- **Test.** `HiddenLoss.SoundThatTheMuxerLackedCostsNoPicture`.
- **Left.** In any other case the two look just alike, and the picture is still skipped. The manual now says so.
