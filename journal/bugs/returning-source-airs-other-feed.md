# returning-source-airs-other-feed

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** While the only source is down, the operator swaps two feeds' input ports, and applies the plan. The source comes back with its
disk. Right outcome: it catches up, and oslo, which has a right to `final` alone, gets no picture of `studio`. With the argument `control`, the plan
is applied before the source stops.

**Seen.** 3 of 3. A site with a right to `final` alone got 308 or 309 frames of `studio`, which is 10 s. The control got none.

**Cause** (by reading). Two. A source publishes from its stored settings before it has the log: `PlanFollower::has_caught_up` holds back only edges.
Then `Input::set` (src/os/io/input.cpp) reads a dropped leg on until the new one works, and `open` closes colliding legs only within one feed. So with
swapped ports each feed holds the other's port for the full 10 s (`Address already in use` in the log). The same should follow a swap applied on air.

**Fix.** A source that has just started fills no order until it has what its first peers have, and runs with its part of that. If the part drops an
input, the source starts again within its process, since the frames in hand may be another feed's. On air, a dropped leg is closed at once if another
feed's input may have its address.

**Options.** The fresh start alone, without holding the orders, still aired 7 and 8 wrong frames. Not reading the inputs until then was not tried: a
source with no peer would show no input in its status, and every restart would delay the frames that it can still deliver.

**Cost.** A source that has missed a change of inputs lost 9 to 11 frames at 30 a second, in 7 runs. One that has missed nothing lost 1 of 420 in each
of 4 runs, and 0 or 1 with `4bfc606f`. A swap on air, run once each, gave 480 of 480 frames, where `4bfc606f` gave 166, and 298 of the other feed's.

**Left, by reading.** The source waits for the log as long as it does before leading, which is 1.5 s without progress. One that was cut off and not
restarted is not held back.

`ApplyTest.ASourceThatLosesItsDiskAirsNothingOfItsFormerInput` and `tests/cases/plans/returning-source-airs-other-feed.py` show it.
