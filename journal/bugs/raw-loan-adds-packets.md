# A loan doubled the padding after a hole

- **Found by** an independent check of the record. On raw UDP at a constant rate, 22 of 1,198 frames had packets twice, and the lead changed 38 times in 35 s.
- **Cause.** A datagram of padding shows no jump in any counter, so it was passed on before the hole ahead of it was seen. The loan then passed it again.
- **Fix.** A loan never goes on from behind the output. So that it can still fill such a hole, raw datagrams without video wait for the next with video,
  for 50 ms at most: padding always, and sound and tables while the input has been losing. No frame ends later for it, unless pictures are further apart.
- **Test.** `InputLoansTest.PaddingAfterAHoleIsPassedOnOnceAndInItsPlace`. The script now has no such frame, and one change of lead, to the whole input.
