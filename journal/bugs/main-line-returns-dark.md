# An edge took its main line's return for a jump of its oscillator

**Found** by an independent check of the core. The second line was 20 ms slower up than down. After a restart or a long outage of the main line, its return cost 6 to 14 frames, and at 50 ms often 15 s.
[restart-on-second-line-steps-wrong](restart-on-second-line-steps-wrong.md) has the same cause.

**Cause.** A link was reported as the mean of whichever paths were measured, so the solution moved the edge as lines came and went. The biases that were then learned did not fit those that the
other line remembered, and whichever returned contradicted the clock.

**Fix.** Only the path between two hosts' first lines says what the time is. Another stands in with its known unevenness taken out, and learns none meanwhile, or both would wander. One whose
unevenness is unknown is reported only by a node that has no better link to a server.

**Weighed and left.** Keeping the mean of all lines needs each path's share of it to outlive a restart, which is more memory on the wire. Using the mean only while all lines are up would freeze the
clock of a host whose spare line is never plugged in.

**Wrong guess.** That every path has its bias by the time of a restart. Near peers never get one on a line that uneven, and their raw reports pulled the edge 20 ms over in steps.

**Tests.** `UnevenSecondLine.*`; all eight failed before.

**Cost.** Two lines no longer average out each other's unevenness. In `two-lines`, cut to three edges a region and 30 s, the worst skew of 8 simulated seeds went from 2.2 to 2.9 ms.
The evener line should be listed first.
