# A source's wrong date counted twice

Found by an independent check of the operator's tools.

**Showed.** Its only edge refused it as expired for 34 s after a restart.

**Cause.** The newcomer's date was counted beside that of its own old link.

**Fix.** Each host has one say.

**Test.** `GuardTest.AWrongDateCountsOnceWhenItsHostRestarts`.
