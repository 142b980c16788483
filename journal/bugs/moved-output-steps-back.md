# An output that moved between the channel and a feed stepped back

**Found by** an independent check of a match day.

**Showed.** RTP numbers stepped back by about 1,900, and stamps by six hours.

**Cause.** Each feed and the channel kept their own receivers' pasts.

**Fix.** A reload hands that past on, and a restart looks for it under any feed. The output then goes forward to the other count and stamps.

**Tests.** `matchday/moved-output-steps-back`, `Cutter.ItGoesForwardToAnyOtherCountAndThenAgreesWithANewEdge`.

**Cost.** The receiver sees up to three jumps.
