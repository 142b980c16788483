# When the lead returned to the prompt source, two seconds left at once

- **Found by** an independent check of the fix for [a standby that is far ahead](standby-far-ahead.md): 61 pictures within 20 ms, or 59 lost after a pause.
- **Cause.** Once a follower had found a twin, it kept its input for 1.7 s again. If that input was further ahead, the frame that a landmark named could be
  gone when the landmark came, so the difference of the two inputs stayed as it was when this source last led: none. This was read, not traced.
- **Fix.** A follower keeps its input longer by as much as it is ahead.
- **Test.** `FarAhead.ASourceThatHasLedBeforeTakesOverWithNoLossAndNoBurst`, which loses 99 pictures at 2 s without the fix (simulated).
- **Cost.** That much more input is held, 5 s at most.
- **What failed.** With the sources 2 ms apart, an outage of the input did not show it in virtual time. The burst itself is shown by the script alone.
