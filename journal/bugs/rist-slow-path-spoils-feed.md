# A RIST sender's slow second path made edges play spliced pictures

**Found** by an independent check of the clients. One path was perfect and the other up to 4 s behind. 22 to 44 frames were lost, and 9 of 12 runs played a wrong or cut one.

**Cause.** The same mistake as [rtp-late-copies-splice](rtp-late-copies-splice.md): a packet over `buffer` + 2 s old was taken for a sender that had started again.

**Fix.** A packet is old if its number is behind and its stamp is up to a minute behind. A sender that starts again has stamps that go on, or that are random.
On a fast feed an old number looks ahead, so there the stamp decides, while the flow is running.

**Test.** `Flow.ACopyByASecondPathIsNoRestart`, now with lags of 4 and 40 s too.

**Cost.** A sender that starts again within its first minute, with the same name, number and stamp as before, is ignored until it has passed its old place.
