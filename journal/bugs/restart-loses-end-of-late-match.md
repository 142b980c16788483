# An edge that restarts just after a match's end never plays the rest

Found by an independent check. At a latency of 10 s the site played 0 of the match's last 360 frames, and logged `no_right`.

**Cause.** A right to a match outlasts it by the feed's latency. An edge learned that from a beacon, which it does not get without the right.

**Options.** To assume the longest latency would have the edge ask for a feed that it is refused, and show a stall, for up to 10 s after any match. To store the latency fails with an empty disk.

**Fix.** A server's answer on the date has the latency too. An edge takes it only if it is longer than what it knows. Until then it says nothing of a right that a latency of 10 s would leave it.
It now asks as soon as it has a server, where its first question used to go to nobody. The site played 360 of 360.

**Test.** `FeedsTest.AnEdgeThatStartsJustAfterAMatchPlaysWhatIsLeftOfIt`.
