# A latency that was shortened in a takeover cost some edges up to 8 frames a second later

**Found** by CI: `controls-in-takeovers` failed after changes that only redrew its dice. It had failed once before, unexplained, and broke in 3 of 12 seeds.

**Cause.** An edge that holds the same frames from two sources tells its suppliers that nothing due before the last of them is of use. At 2.5 s of latency that lay far ahead. The new epoch had
1.1 s, so for a moment its own fresh frames were due before that time, and were not sent or repaired.

**Fix.** That time moves back by as much as the latency has shrunk.

**Wrong guesses.** That the copy had the new latency: a copy must have the same deadline. Then that the beacon's latency would do for the copy's: far edges get old spares after the new epoch.

**Test.** That scenario, unchanged. It now keeps every promise in 12 of 12 simulated seeds.

**Left.** In two of them every edge still misses one frame where the latency is shortened at the leader's death.
