# On a new timeline an edge logged the difference of two frame counts as a gap

**Found by** an independent check of the core.

**Showed.** A region that had booted empty met the rest. Its edge lacked about 30 frames, and logged over 1,500; the report could charge
them.

**Cause.** The gap log counted on from the old timeline's numbers.

**Fix.** It goes on from as many numbers before the new timeline's newest frame as fit in the time since the last one played. Two runs
logged 40 for 25 and 42 for 27.

**Test.** `PlayoutTest.OnANewTimelineOnlyThePicturesOfTheTimeBetweenAreAGap`.

**Left.** The count is by time, so it is off by the difference of the two timelines' delays.
