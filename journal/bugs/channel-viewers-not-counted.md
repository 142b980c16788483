# A channel's viewers were not counted

**Found by** an independent check of a match day.

**Showed.** The metrics had 0 of 5.

**Cause.** Viewers are reported by feed, and the channel is none.

**Fix.** They count for the feed that it last carried.

**Tests.** `matchday/channel-viewers-not-counted`, `SiteChannel.ItsViewersAreCountedAndToldThatItIsCutOff`.
