# emptied-source-airs-other-feed

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** Two encoders' ports were the wrong way round in the first plan, and an applied plan has put that right. The only source then loses
its state folder and starts again. Right outcome: the plan "outlasts a lost disk", so oslo, which has a right to `final` alone, gets no picture of
`studio`. With the argument `control`, the folder is kept. With `moved`, the ports were not swapped: studio's encoder only came to final's old port.

**Seen.** 3 of 3: a site got 308 frames of a feed that it has no right to. With `moved`, where no ports are swapped, 16 frames in 3 of 3. Both
controls got none.

**Cause** (by reading). As returning-source-airs-other-feed. The source leads from its own old file before its part arrives
(`PlanFollower::has_caught_up` holds back only edges), and `Input::set` (src/os/io/input.cpp) then keeps the old leg.

**Fix** and cost: see [returning-source-airs-other-feed](returning-source-airs-other-feed.md).

**A wrong guess.** The first test gave the source looped files, and let it start while its peers were paused. `4bfc606f` passed that too, so it now
has two encoders on UDP and running peers.

`ApplyTest.ASourceThatLosesItsDiskAirsNothingOfItsFormerInput` and `tests/cases/plans/emptied-source-airs-other-feed.py` show it.
