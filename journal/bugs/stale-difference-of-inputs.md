# After a lagging source had led, the next takeover hurried pictures out

- **Found by** the random worlds with `--input-lag`: pictures left up to 38 ms early or in a burst, and the lead changed four times in 3 s.
- **Cause.** A follower measures the feed's times against its own input, as the median of 3 s. A lagging leader steps those times, and one that is ahead
  moves them by 40 ms a second, so the median was stale. Spares got the old times, the leader contradicted them, and the follower took the lead back.
- **Fix.** A landmark tells what leaders have changed on purpose (`TimeBase`), and only the rest is measured. It also tells how much is
  left to shed, so that spares keep up meanwhile.
- **Tests.** `Lagging.PicturesKeepTheirPaceWhenTheLeadPassesTwiceInTwoSeconds`, which fails at four lags without the fix, and
  `CaptureOffset.WhatALeaderChangesOnPurposeIsFollowedAtOnce`.
- **Cost.** 20 bytes in each beacon.
