# A grant of a feed for just the times of a match moved with that match

Found by a reading of the journal's admitted faults.

**Showed.** The site lost its slot, and gained another.

**Cause.** It looks like what the withdrawal of one of the match's feeds leaves.

**Fix.** A grant that an entry of the log has asked for stays. After `keepers --renew` that entry is gone, and the two look alike again. A mark in the grant itself would change the views that 0.5.0 must also work out.

**Test.** `OverThePlan.AGrantOfAMatchsVeryTimesStaysWhenThatMoves`.
