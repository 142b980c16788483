# A source's restart logged gaps for frames that were never missed

**Found by** an independent check of the core.

**Showed.** With 1,000 of 1,200 ms taken by `encoder_delay`, three restarts cost 61 frames and logged 239. With an encoder that sends in
bursts, one restart logged 11,634 for 1.

**Cause.** When no frame in hand had 350 ms left, numbers were left up to the present or beyond, though the next frame is captured an
`encoder_delay` ago. The rate by which they are counted was taken from within one burst.

**Fix.** Numbers are left up to the next frame's capture. A run of under 300 ms gives no rate, and one of over 250 a second is replaced by
the mean of the last seconds.

**Test.** `Handover.ASourceWithLittleTimeToSendLeavesNumbersOnlyUpToItsNextFrame`, `TheRateThatCountsAGapIsNotTakenFromWithinOneBurst`.

**Left.** With bursts the rate can still be up to twice too high. It counts only where time stamps cannot.
