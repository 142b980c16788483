# A takeover parted the RTP stamps of twins' channels

**Found by** an independent check of what receivers get.

**Showed.** They were 2 to 7 ticks apart in 15 or 16 frames.

**Cause.** The stamp was the capture date, and two sources' copies of a frame differ in that.

**Fix.** Twins agree on a lead over the feed's own stamps. [Twins that compare](../twins-compare.md), which has the cost.

**Tests.** `record/takeover-parts-twins-channel-stamps`, `ChannelTwins.StampsAreAlikeWhicheverSourcesCopyEachPlays`.

**Left.** For the first 120 frames after a pause, stamps still follow the date. Twins that play different copies right at a cut differ until the next note.
