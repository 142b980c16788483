# A fast RTP leg that returned leapt ahead with no gap

- **Found by** an independent check of the legs' fixes: 53 pictures were skipped, and none logged.
- **Cause.** The leg stays lined up through its outage, so it returns with a counted loss. Its stamps leap more than a second beyond the time, which passed for a restart.
- **Fix.** After a loss that the transport has counted, such a leap is a loss too.
- **Test.** `FarLegs.WhatTheWayBackToTheFastOneLeapsOverIsALoss`. `tests/cases/inputs/rtp-leg-returns-leaps-unlogged.py` shows it too.
- **Cost.** None.
- **Left.** The leap is made at once, so a leg that comes and goes costs the legs' difference each time, though the other lacks nothing.
