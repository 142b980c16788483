# An edge that restarts just after a change of route stays dark (open)

**Found** by an independent check of the fix for [steady-queues-pass-for-a-route](steady-queues-pass-for-a-route.md), which caused it. Seven edges of ten did not play again in the 45 to 90 s watched.
Before any of the clock's fixes they took 0.8 s.

**Cause**, by reading: peers remember the new route as queues both ways, so the right saved clock is refused, and so is the route.

**The fix stays**, since without it edges played 70 to 110 ms off. No mend has been tried. `cases/hosts/restart-after-new-route-dark.py` shows it.
