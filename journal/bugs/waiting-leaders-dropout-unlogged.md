# A long dropout of a waiting leader's input was not logged

**Found** by an independent check, whose report follows. `tests/cases/sources/waiting-leaders-dropout-unlogged.py` showed it.

Also before, but worse with the change (0 logged, was 76): if a lagging standby's input drops out for over 5 s while it waits to catch up, no lost picture is logged at any site.

Promise: `gap log` (docs/promises.md), FRAME-5, FRAME-9; docs/redundancy.md allows unlogged jumps only when "an input was out for over 10 s".

How it shows: one encoder, the standby's RTP input is 4 s behind. The leader is killed; the standby takes over and waits. Its input drops out for 8 s just before it has caught up.
**226 pictures are not played and 0 are logged**; frame numbers run on with no hole. The same dropout 2.5 s later logs 240 of 240; a dropout of 4 s in the wait logs 61 of 61.

Cause (by reading): publisher.cpp `Publisher::join_on` resets `unseen_since`, and then leaves numbers only if the stamps' step is under `kLongestHoldUp` (5 s). The piece's own `lost_before`
is not added either. The intake counts dropouts of up to 10 s.

How often: every run.

**Fix.** As it joins on, the leader leaves numbers for a step of any length whose pictures the intake has counted as lost.

**Test.** `InputsApart.ALongDropoutOfTheWaitingLeadersInputIsLogged` fails without the fix at every lag, with 0 of 375 logged.

**Cost.** None is known.
