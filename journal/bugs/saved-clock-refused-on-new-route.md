# A restarted edge refused its right saved clock on a new route, and locked 10 ms wrong

Found by an independent check of the fix for [restart-behind-upload](restart-behind-upload.md), which caused it. Two edges on spare lines that were 20 ms uneven were dark
for 9 s, and then played 20 ms apart.

**Cause.** A saved estimate counted only within 6 ms of the bracket's ends or middle. On an uneven route the truth lies between those. The edge then took the route to be even.

**Fix.** If the peers remember no queue, and for a second neither direction has wandered as a queue does or proved clear, a saved estimate counts anywhere in the gap.
The script's edges now play after 1.4 s, about 3 ms apart.

**Tests.** `FeedClockTest.ASavedEstimateLocksAnywhereBetweenTheBoundsOfANewRoute` and `ASavedEstimateOutsideTheBoundsOfANewRouteIsNeverPlayedBy`. The test of old and foreign
estimates now demands that they do not lock at all; before, a wrong lock passed it.

**Cost.** A machine that is restored from a snapshot onto a longer route, and has lost less time than the route has gained, is believed. No packet can refute it.
