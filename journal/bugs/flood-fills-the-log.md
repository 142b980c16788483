# A flood that outruns the node fills its log

**Found** by CI, where `ProcessTest.JunkAndAChildThatNaksEverythingCostNoFrameAndLittleLog` failed once under ASan. Its output was not kept, so the cause is inferred from what reproduces it.

**How it showed.** Under ASan the relay needs a whole processor for the test's 100,000 junk packets a second. Stopped for 1 ms in every 5, it fails the test with 7 lines where 5 are allowed. No frame is lost, even when it is stopped for 3 ms in 5.

**Cause.** `host_dropped` was reported at every tick with drops, which the log sums once a second. So anyone who could overrun the port could write a line a second. `packets_dropped` already had a bound.

**Fix.** The first drops are logged at once, and the rest are summed every 10 s. The wall's notice is unchanged. The test keeps its flood and its limits, and now runs with no other test beside it.

**Test.** `HostTroublesTest.AFloodIsLoggedAtOnceAndThenSummedEveryTenSeconds`, which fails without the fix.

**Cost.** Drops after the first reach the log up to 10 s later, and those of a node's last 10 s may not.

**Wrong guesses.** Stalls of the whole machine (25 ms each second, 45% of the time, or each processor by itself) and five copies on four processors did not fail it, in 25 runs: they slow the sender as much as the relay.

**Left.** Stopped for 3 ms in 5, the relay loses most of what arrives, and moves between suppliers, which it logs.
