# A waiting feed's loss was billed as missed

**Found by** reading [the channel's design](../channel.md), which admitted it.

**Showed.** Frames that no output would have taken counted against the site.

**Cause.** The channel spoke only of frames that the edge had.

**Fix.** `UnneededLog` notes when the channel gave out another feed, and this one had no output of its own. An entry `unneeded` goes before each gap or stall in that time, and the account takes it as not owed.

**Tests.** The script of this name, and `UnneededLog.OnlyTheFramesThatAChannelWouldHaveGivenOutAreMissed`.

**Left.** The ends are good to a tick of 100 ms. A silent channel excuses nothing, since it may not have heard of a switch. A report by 0.3.0 bills as before.
