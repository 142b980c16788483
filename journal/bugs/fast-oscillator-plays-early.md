# An edge with an oscillator that ran 2% fast locked, and played early

Found by an independent check of networks and clocks: up to 235 ms early in 2 runs of 6, and dark without naming the oscillator in one more.

**Cause.** Every test of an oscillator needed a sure clock and a path's floors. One that is faulty from the start spoils both: the floors fall to take up the drift,
and the solver is given lines that claim little noise.

**Fix.** `RateWatch` goes by round trips alone. An offset that moves twice in one direction within 2 s, beyond what the round trips leave room for, is a rate.
If a third of a node's paths show it, the node stops for 10 s, says so and measures afresh. One move on as many paths puts off a lock by a quarter of a second.

**Tests.** `FeedClockTest.NoEdgeThatStartsOnAFaultyOscillatorPlaysOutsideTheGate` draws rates of 0.05% to 10%. Without the fix, 12 of its 24 worlds left the gate, by up to 173 ms.
With it, 2 of 144 worlds (six seeds) did, at 16.9 and 18.0 ms, both restarted edges that ran 3 to 4% fast. All simulated. The script of this name shows it on real processes.

**Cost.** An oscillator that is over about 0.2% off no longer plays. Those from 0.2% to 0.5% had locked, some of them outside the gate.

**What failed.** The first form stopped sound edges for 10 s: one queue filled while the other drained, and heavy jitter hid the quickest round trip. The sim's tests of
restarts found both. Paths whose round trips scatter by 10 ms now have no say, and one behind a queue must move four times. Judging a queue by the remembered floors instead made
the watch blind, since the drift had lowered those floors. Stopping without measuring afresh left 4 edges of 24 dark after the oscillator had mended.

**A false alarm.** The random test of sources' upgrades then found a sound edge dark for 10 s, in 1 of 50 simulated seeds. On a link's first exchanges the
quickest round trip still hides jitter, which passed for a move. Quicker exchanges are now taken off the moves' sum, and none of the 50 fails.
