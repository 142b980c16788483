# A steady tone made a source replay pictures

- **Found by** an independent check of earlier leads. With two sources, a tone whose packets recur every 0.48 s and an uneven encoder, edges played
  pictures twice about once in 90 s, with no loss at all.
- **Cause.** A packet that was once in each source's log of 0.7 s proved a place, though the two were different turns of the tone.
- **Fix.** Sound proves no place in a stream that has pictures: see [late-loan-disorder.md](late-loan-disorder.md).
- **Test.** `InputLoansTest.ContentThatRecursIsJoinedAtTheRightPlace`.
