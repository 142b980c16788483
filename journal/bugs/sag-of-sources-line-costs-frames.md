# A sag of the source's line for a second or two cost more than before

Found by an independent check of the mends to lines.

**Showed.** Over 16 sags of 1.5 s a site missed 45 frames on average, and 27 with release 4bfc606f. The script allows 12.

**Cause.** The mend for short dips sets the limit later, and it then held for as long as before.

**Fix.** A limit that follows a dip is tried boldly, and without a pause. In simulation such sags now cost less than with that release, but
still more than the script allows, so the bug stays open.

**Tests.** `PartialFault.TheCostOfALongerSagEndsWithIt`.

**Cost.** [Partial faults](../partial-faults.md) has the figures.
