# After a change of frame rate an outage was billed at the old one

**Found by** an independent check of the operator's tools.

**Showed.** After 60 frames a second and then 25, a cut of 274 frames was reported as 558.

**Cause.** The length of a frame was a mean over minutes. At that length the numbers did not fill the time, so they were thrown away for a
count by time.

**Fix.** The mean starts again when the last second's differs by 3%. Numbers that fill the time at the length of the frame that ends the gap
stand too, since the rate may change during it.

**Test.** `OwnEntriesTest.AnOutageIsCountedAtTheRateOfItsOwnTime`.
