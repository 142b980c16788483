# An encoder that restarts into an earlier jump of its stamps loses pictures, with no gap logged

**Found** in the simulator (`worlds mixed --seed 910115`), while measuring what the clock's fixes cost. Every edge lacked 17 frames. The guard against repeated pictures had caused it.

**Cause.** The guard drops a picture whose stamp lies in a hole among the recent ones, as a slower copy's. An earlier restart had leapt forward, and the whole leap counted as a hole.

**Fix.** A leap that is longer than the time that passed, plus the 10 s by which a copy can be ahead, is no hole.

**Test.** `GoingBack.IntoAnEarlierJumpOfTheStampsIsANewEncoderAndPlays`, which lost all 60 pictures without it. The world keeps every promise again.

**Left.** Two restarts within 10 s, of which the first leaps forward by under 10 s and the second lands in that leap, still lose pictures unlogged.
