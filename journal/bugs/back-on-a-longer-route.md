# An edge that rebooted on a longer route never played again

Found by an independent check of the core, as a wait of 22 s. Later work had made it a wait without end, and the same held for the restarted edge of
`longer-uneven-route-goes-dark`.

**Cause.** The edge inherits the old floors, and finds neither direction on them. After 20 s it threw them away as a new path. But a new path must be vouched
for by an inherited one that finds the line clear, and none was left. With more jitter than before it never got that far, since the test for a steady level
used the old route's jitter.

**Fix.** `RouteWatch` tells a route from a queue by the present exchanges alone: the least round trip holds, and one packet's wait says nothing of the next.
The path then keeps its memory and notes a detour. A running clock says how the rise divides; otherwise it is taken to be even.

A queue at rest looks exactly like a route, and taking it for one is wrong by half its length. But a sender adds about a packet in each round trip through a
queue, so a short one cannot rest long. The wait is a hundred times the rise, from 1.5 to 20 s. A queue that the peers remember is [never taken for a route](steady-queues-pass-for-a-route.md). **So this edge is
not back within 2 s**: 15 ms more each way take about 4 s, and 40 ms about 9. A queue that nobody remembers and that never moves is still taken for a route.

**Tests.** `FeedClockTest.AnEdgeThatRebootsOnALongerRouteLocksWhenNoQueueCouldHaveRestedSoLong` and `ALongerRouteWithMoreJitterKeepsNoEdgeWaitingForGood`.

| 100 simulated worlds each, 4 to 125 ms longer each way | before | after |
| --- | --- | --- |
| A reboot: the wait, median; longest | 93 never played | 8.7; 23.7 s |
| A cut of 5 to 40 s: waits over 5 s | 28 | 9 |
| No new route, but a reboot behind a TCP flow: wrong locks; waits over 2 s | 0; 3 | 0; 2 |

**Wrong guesses.** The first version took the feed's own wait in heavy jitter for a route, and then a short TCP queue, whose sawtooth is lost in such jitter: 7 of 120 worlds with
8 to 28 ms of jitter broke the skew gate. Now neither counts, and none does. So an edge whose line had heavy jitter *before* still waits without limit after a reboot on a route that
is longer by less than ten times that jitter.
