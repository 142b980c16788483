# returning-source-airs-other-feed

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** While the only source is down, the operator swaps two feeds' input ports, and applies the plan. The source comes back with its
disk. Right outcome: it catches up, and oslo, which has a right to `final` alone, gets no picture of `studio`. With the argument `control`, the plan
is applied before the source stops.

**Seen.** 3 of 3. A site with a right to `final` alone got 308 or 309 frames of `studio`, which is 10 s. The control got none.

**Cause** (by reading). Two. A source publishes from its stored settings before it has the log: `PlanFollower::has_caught_up` holds back only edges.
Then `Input::set` (src/os/io/input.cpp) reads a dropped leg on until the new one works, and `open` closes colliding legs only within one feed. So with
swapped ports each feed holds the other's port for the full 10 s (`Address already in use` in the log). The same should follow a swap applied on air.

**Not yet mended.** `tests/cases/plans/returning-source-airs-other-feed.py` shows it.
