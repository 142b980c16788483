# An edge that rebooted on a longer, jittery line locked 30 ms wrong

Found by an independent check of the core. Later work had made it rarer: one edge of six on real processes, and 3 of 40 simulated worlds.

**Cause.** The bracket takes the calmer direction to be on its old floor. It looks every 50 ms, and in a line's own jitter one direction soon looks the calmer by chance.

**Fix.** Unless the peers remember a queue, the other direction must move as a queue does: three times as far as the calm one, and as its own steps. A direction with
more jitter than the peers remember needs three times the proof.

**Test.** `BracketTest.JitterOnALongerRouteDoesNotMakeOneDirectionClear`. No lock was wrong in 200 simulated worlds of this kind.

**Cost.** Of 300 simulated reboots behind a TCP flow in 2 to 8 ms of jitter, 38 took over 2 s against 28, and the worst skew was 12 ms against 10.

**Wrong guess.** The first rule alone left 1 world in 100 wrong, and so did judging jitter by the median wait. Ten slots are little evidence.

**Left.** If the route grows while an edge is down *and* a real queue fills one direction, the other is still taken to be on its old floor. Nothing can tell these apart.
