# A switch away from a dead feed made twins leap and raise an alarm

**Found by** an independent check of a match day.

**Showed.** RTP numbers leapt by about 500, and both said that they had missed a cut.

**Cause.** A host could not tell a feed that had stopped from frames that only it had lost.

**Fix.** Idle twins tell each other where their numbers ended. [Twins that compare](../twins-compare.md), which has the cost.

**Tests.** `matchday/switch-from-dead-feed-alarms-twins`, `ChannelTwins.NumbersRunOnFromAFeedThatHasStopped`.

That also ends the leap of `matchday/right-until-kick-off-alarms-twins`.
