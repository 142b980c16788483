# A twin that was cut off served its channel as live

**Found by** an independent check of a match day.

**Showed.** It gave its old playlist a 200 in 8 of 8 requests, so a proxy did not try the other twin.

**Cause.** Only feeds told their viewers of a stall.

**Fix.** The channel passes on the stalls of the feed that it carries or waits for, and counts as cut off while it lacks the latest decisions.

**Tests.** `matchday/cut-off-channel-answers-as-live`, `SiteChannel.ItsViewersAreCountedAndToldThatItIsCutOff`.
