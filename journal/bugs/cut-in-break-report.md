# A line that failed in a break cost nothing afterwards

**Found by** an independent check of a cluster's record under load and faults.

**Showed.** Of 840 frames on air after the break, the report had 0 played, 0 missed and 4 s unrecorded.

**Cause.** An edge that last heard of no input tells its stall with no frames, and that counted as an account of the time.

**Fix.** Such a stall accounts for nothing where a source was on air for over 2 s, so that time is unrecorded until the edge tells its
numbers. A source takes shorter pauses for
time on air, so those disprove nothing. It now dates that time by capture, less its `encoder_delay`. We first allowed 10 s for that delay
instead, which hid most of an outage under a cut-off standby with no input (`ALeaderWithoutInputExcusesNothingWhileAnotherIsOnAir`).

**Test.** `AsRunTest.AnEdgesBeliefThatThereIsNoInputExcusesNobodyWhileASourceIsOnAir`.
