# A twin that was down at a cut kept other numbers

**Found by** the channel's own tests.

**Showed.** Its RTP and HLS numbers were not its twin's until an operator joined them.

**Cause.** The numbers run on from every earlier cut, and only the other twin knew them.

**Fix.** [Twins that compare](../twins-compare.md), which has the cost.

**Tests.** `ChannelTwins.OneThatWasDownAtACutSendsTheSameHeaders`.
