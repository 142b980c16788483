# One paused edge's record erased another site's loss

**Found by** an independent check of a cluster's record under load and faults.

**Showed.** A cut-off site had missed 660 frames by the source's record, and 0 with the edges' records named too.

**Cause.** The paused edge's stall for lack of input ran on through its pause, and was taken as proof that nobody had input.

**Fix.** The rule of `cut-in-break-report.md`: a source's time on air overrules anyone's word that there was no input.

**Test.** `AsRunTest.AnEdgesBeliefThatThereIsNoInputExcusesNobodyWhileASourceIsOnAir`.
