# A RIST receiver's outage was billed as played

**Found by** an independent check of connectors: `thin-rist-line-is-billed-as-played` and `restarted-rist-receiver-is-billed-as-played`.

**Showed.** Behind a thin line a receiver lacked 488 of 1,000 frames, and one that was dead for 2.5 s lacked 278. All were played.

**Cause.** Any answer from any receiver spoke for all that had left. Requests were not read as signs of loss, and nothing waited for what a receiver held.

**Fix.** Each receiver is a connection, as on SRT, and a frame waits until it is due there. A packet that is still asked for in the last third of the buffer leaves its frame unknown, and so does any request for a buffer after that. With only the first of those rules, 86 frames were still played that the receiver lacked.
After a silence of 0.6 s, a receiver is the same only if it asks for what left meanwhile. On SRT too, what a receiver held when it fell silent is played only if it is heard again.
The first try told a new receiver by its SSRC. The script still failed, so librist evidently has the same one after a restart.

**Test.** `Receipts`, and `Connections.WhatAReceiverHeldWhenItFellSilentIsPlayedOnlyIfItIsHeardAgain`. The scripts now have 387 played for 479 got, and 590 for 621.

**Left.** A restart within 0.6 s is not seen.

**Cost.** A RIST frame is recorded a buffer later. If only a receiver's answers are lost for over 0.6 s, that time and one buffer are unknown.
