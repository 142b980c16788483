# A source that started beside a slow leg played pictures twice

- **Found by** an independent check of the legs' fixes: 61 to 119 pictures, with no fault at all.
- **Cause.** The slow leg's pictures were older than any that the source had seen, so it passed for another stream, and led.
- **Fix.** A picture whose stamp lies before the trail's first counts as behind, if its leg would then lag by under 10 s.
  Without that limit, a looped slate with lower stamps stayed dark for 10 s after the start.
- **Test.** `FarLegs.ASourceThatJoinsInMidStreamRepeatsNothing`. `tests/cases/inputs/slow-leg-repeats-at-source-start.py` shows it too.
- **Cost.** A second encoder or a slate whose stamps are under 10 s behind the first's cannot take over for that long after the input begins.
- **Left.** If the slow leg is heard first, it leads. A second sender on a single leg that is older than all that the source has seen still plays.
