# A sag of the source's line for a second or two cost more than before

Found by an independent check of the mends to lines.

**Showed.** Over 16 sags of 1.5 s a site missed 45 frames on average, and 27 with release 4bfc606f. The script allows 12.

**Cause.** The mend for short dips sets the limit later, and it then held for as long as before.

**Fix.** A limit that follows a dip is tried boldly, and without a pause. In simulation such sags now cost less than with that release, but
still more than the script allows, so the bug stays open.

**Tests.** `PartialFault.TheCostOfALongerSagEndsWithIt`.

**Cost.** [Partial faults](../partial-faults.md) has the figures.

## Sparing the one copy

**Cause.** In a traced sag to 2.5 Mbps the limit came out at 1.7, for a feed that needs 4.0. The source then left whole groups of pictures out, and was still below the feed's rate half a second after the sag.

**Fix.** For 2.5 s from a dip's start, a limit below the first feed's need counts as one relay's seat, and that copy may go at twice its need.

| simulated: frames lost at the worst site in a sag of 1.5 s, 12 seeds | mean | most |
| --- | --- | --- |
| a full cut instead | 37 | 39 |
| a seat, but paced by the limit | 37 | 78 |
| a seat, and the feed's own pace | 23 | 51 |
| a seat, and twice that pace (chosen) | 12 | 25 |
| the same from the dip's first news | 6 | 22 |

Before, the median was 24 and the most 90. The last rule cost frames in short dips again, in 3 of 12 seeds. On real processes the worst site lost 23, 2, 6 and 1 frames, against 0, 0, 3 and 40 before, in one run each.
The script allows 12, so the bug stays open. In one traced seed the relays left the source for each other, and then had to undo a loop.

**Test.** `PartialFault.ASagToJustBelowTheFeedCostsLessThanACut`.

**Cost.** A source whose line stays below its first feed overfills it for up to 1.85 s longer.

**Undone.** An independent check ran longer, milder sags on real processes. At 2.7 of 3 Mbps for 3.5 s the mean loss rose from 62 to 90 frames, and at 2.9 Mbps for 4 s the worst from 60 to 165.
So the rule and its test are now only [a trial](../trials/pace-through-a-sag.patch).
