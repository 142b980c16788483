# A test of the wall failed once on a late waking that its judge did not excuse (open)

- **Found** by a full CI run, in which the host took 63 s from the processors during the tests in real time.
- **How it showed.** `RealWall.ARegionThatIsCutOffIsToldOnceWithTheDecodersCount`: the wall counted two frames as `this host woke too late`, and the judge of stalls excused one.
- **Cause.** Unknown. The test printed neither the line nor the stalls around it. The judge asks for two stalled processors, and an edge can be held up by one.
- **Tried.** 32 runs under provoked stalls, of all processors or of each in turn, of about 10 or 25 ms. All passed.
- **Changed.** The failure now prints what was not excused, with the stalls. The test's limits are as they were.
