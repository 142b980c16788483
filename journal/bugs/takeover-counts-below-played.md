# After a takeover, twins' RTP numbers differed for good

- **Found by** the random worlds with `--input-dropouts --recurring-content --new-routes`: `splits` 103, and with `--input-lag` 5000003, 5000034 and 5000106.
- **How it showed.** A source signed a count below one that some edges had sent. Those counted on by themselves, the others did not, and a merge of the two gave other bytes under one number.
- **Causes.** A new leader worked its counts back from the old one's after a loss, which were short. A leader replaced its count after a second loss with one that it had heard, below what it had signed.
  And a signed count that matched no frame was forgotten when a later, lower one matched.
- **Fix.** A signed count is a floor. Nothing is committed below the end of the last frame that edges may play, whichever source signed it, and a higher signed count is kept until ours has passed it.
- **Tests.** `TwoSources.ANewLeaderCountsOnFromAboveTheLastFrameThatEdgesHave`, `WhatIsHeardAfterASecondLossNeverTakesACountBelowASignedOne` and `ASignedCountIsNotForgottenForALowerOneThatMatchesLater`.
  All three fail without the fix.
- **Cost.** None is known.
- **Left.** The two sides of a split that play seconds apart can use one number at one moment (5000011). That has [since been mended](split-count-lands-on-the-other.md).
