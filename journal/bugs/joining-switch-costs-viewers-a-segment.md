# A switch to the feed that twins had cost their viewers a segment

**Found by** an independent check of twins.

**Showed.** 60 pictures were in no listed segment, at both twins.

**Cause.** The segments' numbers leapt to a count from the date, and the playlist began again.

**Fix.** Twins that hear each other [compare](../twins-compare.md) instead. One that hears nothing still leaps.

**Tests.** `matchday/joining-switch-costs-viewers-a-segment`, `ChannelTwins.ASwitchToTheFeedThatTheyHaveCostsViewersNothing`.
