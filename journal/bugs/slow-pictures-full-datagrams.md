# Slow pictures from a sender of full datagrams were lost

- **Found by** an independent check in the field: 28 of 39 pictures, at two a second.
- **Cause.** Such a sender holds a picture's last packets until the next picture, and the framer gave up after 400 ms, or 1 s on RTP.
- **Fix.** It waits a quarter longer than the last step between pictures, up to 3 s. On raw UDP, a picture with so long a silence is whole only if its end came with the
  next one's start, and the stamps skip nothing.
- **Test.** `HiddenLoss.SlowPicturesWhoseEndsComeWithTheNextAreWhole`.
- **Left.** Pictures that are further apart than the latency end after their deadlines.
