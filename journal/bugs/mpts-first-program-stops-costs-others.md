# A multiplex's other programs waited for the first

**Found by** an independent check of connectors. The mend of [kept-rest-plays-as-a-frame](kept-rest-plays-as-a-frame.md) caused it.

**Showed.** At a latency of 600 ms, the second program lost 34 of 475 pictures when the first stopped, and 284 when the first was a slide show. 0.3.0 lost none.

**Cause.** A frame waited up to 700 ms while another program's picture was unfinished. A program that runs on nearly always is, so the frame was held past its deadline.

**Fix.** The wait is only for a stall of the input, of over 250 ms, that began inside such a picture.

**Test.** `Framer.OtherProgramsThatRunOnAreNotHeldForTheFirstsTail` (717 ms before, and under 450 now), and `inputs/mpts-first-program-stops-costs-others`, which lacks no picture now.

**Cost.** None seen. The scenario of the earlier mend still has no wrong picture.

**Wrong guess.** The test's first two versions passed without the fix. They counted on a number of frames that had been cut already.
