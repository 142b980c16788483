# An edge that restarts just after a change of route stays dark

**Found** by an independent check of the fix for [steady-queues-pass-for-a-route](steady-queues-pass-for-a-route.md), which caused it. Seven edges of ten did not play again in the 45 to 90 s watched.
Before any of the clock's fixes they took 0.8 s.

**Cause**, by reading: peers remember the new route as queues both ways, so the right saved clock is refused, and so is the route.

**The fix stays**, since without it edges played 70 to 110 ms off. `tests/cases/clocks/restart-after-new-route-dark.py` shows it.

## The mend

The reading was right. But the peers had measured the new delays with a running clock, so they knew how the rise divides, and did not hand that on.
They now remember each direction's last height above its floor. A direction that rests there gives the time, whether the height is a queue's or a route's.

That bears out a right saved clock after a second, and still refutes a wrong one. A rebooted edge locks by it if both directions rest where they were for 3.6 s.
The script's edges play after 0.8 to 1.3 s.

**Test.** `FeedClockTest.AnEdgeThatRestartsJustAfterItsRouteHasGrownGoesByWhatItsPeersLastSaw`. On 16 seeds, 2 of its 128 restarts were slower than it allows, and none locked wrong.

**Cost.** A path's memory takes 17 more bytes, in the first few probes after a restart.

**Wrong guess.** One height for all peers failed when some had already taken the new route for their floor. Each packet is now judged by its own peer's memory.

**Left.** A host that goes down within a second of the change may be remembered with only one direction's rise. After a reboot it then waits until the delay changes again.
