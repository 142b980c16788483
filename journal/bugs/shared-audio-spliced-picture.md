# Two encoders with one sound track were spliced

- **Found by** an independent check of the core. 11 to 15 of 1,660 signed pictures held packets of both encoders.
- **Cause.** Any one equal packet made the other source a lender, and gave its loan a place.
- **Fix.** A source lends only after it has matched the trail of a whole picture, or of 32 of its packets, since two encoders' headers may be equal.
  See [late-loan-disorder.md](late-loan-disorder.md). Legs had the same fault, and are tied only by a datagram in which a picture starts.
- **Tests.** `InputLoansTest.ASoundTrackInCommonDoesNotMakeTwoEncodersOne`, `TwoLegs.OfTwoEncodersAreNotTiedByTheirCommonSound`.
- **Left.** Two encoders whose pictures are equal to the byte, stamps and counters included, pass for one while that lasts.
