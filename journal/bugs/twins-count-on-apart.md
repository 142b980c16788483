# At a split's end, twins sent other bytes under one RTP number

- **Found by** the random worlds with `--input-dropouts --input-lag --recurring-content --new-routes`: `splits` 5000013, 5000053, 5000060, 5000068 and 5100077.
- **Cause.** The winner has signed a latency's worth of frames before it hears that the loser's count is higher. An edge that plays those counts on by itself, from wherever it changed over. Twins changed over a frame apart.
- **Fix.** While an edge holds frames of the earlier epoch, it sets aside those that would take its count back by more than the half second that a merge remembers. It changes over at the winner's first corrected frame.
- **Tests.** `Healed.AHoleIsNotFilledByAFrameThatCountsBelowThoseAroundIt` and `AnEpochThatIsAheadIsJoinedWhereItsCountHasCaughtUp` fail without the fix. Three more in that suite hold what must still be played.
- **Cost.** For up to one latency after the split, the losing side keeps its own dropouts, its own times and its own segment numbers (5000073). One world lost 26 more frames in all, and another 18.
- **What failed.**
  - Dropping those frames cost several at every takeover that mends a loss: the frames after the mended one were gone when it came. So they are only set aside.
  - Comparing with the earlier epoch's frame of the same number kept an edge on a count 9 higher than its twin's (`takeover` 5300029). So a frame is compared with the one before it.
  - Staying for a step of any size prolonged a clash of two near counts (`takeover` 5300024). Hence the half second.
- **Left.** Twins that hold different last frames of the loser's can clash for a frame (5000053). An edge still counts on by itself if the loser has died (5100108), or the step is small (`takeover` 5300024 and 5300027).

`splits` 5100108 and `takeover` 5300024 are [mended at the source](new-leader-counts-just-below.md).
