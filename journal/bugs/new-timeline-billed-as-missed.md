# On a new timeline an edge logged the difference of two frame counts as a gap

**Found by** an independent check of the core.

**Showed.** A region that had booted empty met the rest. Its edge lacked about 30 frames, and logged over 1,500; the report could charge
them.

**Cause.** The gap log counted on from the old timeline's numbers.

**Fix.** It goes on from as many numbers before the new timeline's newest frame as fit in the time since the last one played. Two runs
logged 40 for 25 and 42 for 27.

**Test.** `PlayoutTest.OnANewTimelineOnlyThePicturesOfTheTimeBetweenAreAGap`.

**Left.** The count is by time, so it is off by the difference of the two timelines' delays.

**Seen once more,** under heavy load: 1,578 logged for 57. Its logs were not kept, and ten runs under load did not repeat it. The excess is the 25 s between the two timelines.
By reading, the fix above rests on the first beacon of the new timeline. If that one's numbers are low, the only other bound was the difference of two frames' capture times, which across timelines is those 25 s.
The host's own clock now bounds it there too. `PlayoutTest.AnOldFirstBeaconOfANewTimelineMakesTheGapNoLonger` logged 1,279 for 29 without that. How such a beacon came about is not known.
