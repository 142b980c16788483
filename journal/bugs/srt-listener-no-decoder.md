# Frames that no SRT or RIST decoder got counted as played

**Found by** an independent check of the operator's tools, and an independent check of the clients.

**Showed.** A listener whose decoder had gone was reported with 960 played for 357 received, and `/health` passed. A caller whose network
was cut had 516 for 362, until SRT gave up (`srt-outage-not-in-report`).

**Cause.** A frame counted once the writer took it, and those take anything.

**Fix.** On an output with a connection, a frame counts once a receiver has answered after it left: an SRT acknowledgement, or a RIST
report. With no answer within the latency and 0.6 s, or no receiver, it is missed. A RIST group needs no answer. The same runs now give 359
for 357, 363 for 363 and 356 for 356.

**Test.** `ConfirmationsTest`, and `Outputs.AListenerDeliversOnlyOnceAReceiverAnswers`.

**Cost.** An edge whose only output is a listener that nobody has called is dark on the wall, and fails `/health`.

**Left.** An answer shows that a receiver is there, not that it has each packet. A RIST receiver that is heard but cannot hear still counts.
