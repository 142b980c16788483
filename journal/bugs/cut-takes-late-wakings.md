# The wall charges a region's cut with a host's late wakings

**Found** by running the wall's test while the whole machine was stalled 45% of the time. It was one of four tests on which CI had failed.

**How it showed.** A cut of 8.4 s at three sites was said to cost 1,002 frames, where about 760 were due in it. The same frames also stood in the
hosts' own incidents.

**Cause.** A cut took every loss of its sites from 4 s before to 4 s after, whatever cause the edge had given.

**Fix.** A loss that the edge puts down to its own late waking is no part of a cut (`timeline.cpp`). That needs the edge's cause to be right, and one
was not: a freeze of 60 ms during a cut took the blame for the cut's next 0.7 s. A freeze now explains no outage that began before it (`playout.cpp`).

**Tests.** `Timeline.FramesThatAHostSleptThroughJustAfterACutAreNoPartOfIt`, `PlayoutTest.AFreezeDuringACutDoesNotTakeTheBlameForIt`. It costs no frame.

**Wrong guess.** The failure was first taken for the test's own, since it capped late wakings at three frames. That cap was wrong too, and hid this.
