# A step of the source's date showed in a channel's RTP stamps

**Found by** the channel's own design notes.

**Cause.** The stamps were the signed date. After a step back they stood still.

**Fix.** When the date moves by over 8 ms against the feed's time, the stamps follow the feed's own from there on, as [twins' do](../twins-compare.md).

**Test.** `Switcher.AStepOfTheSourcesDateDoesNotShowInTheStamps`.
