# A latency that failed changed every site's latency all the same

Found by an independent check of the fix for [latency-below-encoder-delay.md](latency-below-encoder-delay.md).

**Cause.** The unusable control had replaced the last one, and the source fell back to its file.

**Fix.** The source keeps the latency that it runs at, and signs that anew.

**Test.** `OrdersTest.ALatencyThatTheEncoderLeavesNoRoomForDarkensNobodyAndIsNotDone`.
