# A source that died between matches stayed "Off air" on the wall of all feeds

**Found by** an independent check of the operator's tools.

**Showed.** Twelve seconds into its match the feed was not red.

**Cause.** The wall kept the port's last word.

**Fix.** It also asks its own copy of the plan whether the feed is due.

**Test.** `Overview.ASourceThatDiedOffAirIsAFaultOnceItsMatchIsDue`.
