# A power cut at the centre billed a cut-off site's outage twice

**Found by** an independent check of the core.

**Showed.** The site lacked 788 frames, and the report had 1,306 missed, with one gap inside another.

**Cause.** The numbers that an edge skips on a new timeline are dated from its last frame, on the old one. Their entry named the new timeline all the same, so the account moved them out of their stall, and counted that by its time too.
The stall's length was also taken from the two timelines' feed times, which cannot be compared.

**Fix.** The entry names the timeline that it is dated on, and such a stall lasts as long as the edge waited.

**Test.** `OwnEntriesTest.TheSkippedNumbersOfANewTimelineAreDatedOnTheOldOne`. The script has 797 missed for 797 lacked. Stored records keep the error.
