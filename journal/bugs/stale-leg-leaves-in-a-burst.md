# What a dead fast leg had left went out in one burst

- **Found by** an independent check of the legs' fixes: 26 to 29 pictures left within 1 ms.
- **Cause.** What waited on a leg was trimmed only when that leg brought more. When the slow leg came to it, it was placed all at once, with arrival times that were seconds old.
- **Fix.** Any leg's datagram trims what waits on all.
- **Test.** `TwoLegs.WhatADeadOneLeftWaitingDoesNotLeaveInABurst`. `tests/cases/inputs/stale-leg-leaves-in-a-burst.py` shows it too.
- **Cost.** None is known.
