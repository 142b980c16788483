# An unused `[viewers]` hid a dead decoder

**Found by** an independent check of earlier leads.

**Showed.** With its only decoder dead and no viewer, a site's row said 300 played and 0 missed.

**Cause.** The viewers' server took every frame, and one taker was enough.

**Fix.** Beside other outputs it speaks for the edge only within 10 s of a viewer. Alone it always does, since an origin that nobody calls
has done its part. `/health` still passes, or a balancer would never send it a viewer.

**Test.** `OwnEntriesTest.FramesThatNobodyWatchesDoNotHideADeadDecoder`.
