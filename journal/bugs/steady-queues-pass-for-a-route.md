# An edge that restarted on a line full both ways played 70 to 100 ms off

Found by an independent check of the fix for [back-on-a-longer-route](back-on-a-longer-route.md), which caused it.

**Cause.** Queues that the peers remembered only stretched the wait for a new route to 20 s. But a full buffer, or a TCP flow at the limit of its window, rests for
longer. The rise was then split evenly, which is wrong by half the difference of the two queues.

**Fix.** A path that remembers over 6 ms of queue takes no route unless a clock says how the rise divides. The edge waits until a direction clears.

**Tests.** `FeedClockTest.RememberedQueuesAtRestAreNeverTakenForARoute` and `RememberedQueuesDoNotBearOutAWrongSavedEstimateThatLiesBetweenThem`.

**Wrong guesses.** The paths' notes of which direction was queued lag by up to 4 s, so a queue of 3 s still passed, 75 ms wrong. One exchange now marks a queue.
We also let a saved clock lock anywhere between two remembered queues. On real processes one edge, whose oscillator and date had lost the same time, then played 52 ms off.

**Cost.** A restarted process waits behind such queues too, though its saved clock is probably right. And a route that grew shortly before a restart, before the running
edge had taken it up, is remembered as a queue: that edge waits until the route shortens or its peers forget the path.

**Left.** Queues at rest that begin both ways while the edge is down are remembered by nobody, and still pass for a route.

**Later.** [restart-after-new-route-dark](restart-after-new-route-dark.md) ended the wait after a route that grew shortly before. [old-queue-hides-new-route](old-queue-hides-new-route.md) shows why what is left cannot be told from a route.

**Closed** by [stated-error](../stated-error.md). What no packet can show is in `docs/limits.md`.
