# A starved SRT receiver was billed for every frame

**Found by** an independent check of earlier leads.

**Showed.** The path dropped large packets for 15 s. The decoder got 394 of 840 frames, and the report had 841 played.

**Cause.** Any acknowledgement confirmed all earlier frames, and a receiver also acknowledges what it gives up.

**Fix.** A receiver passes a hole only when it is repaired or falls due, so the time of an acknowledgement tells the two apart. A frame is missed if the receiver asked for repairs
after it left, and it was not seen acknowledged by its stamp plus the latency and the shortest round trip (`core/egress/arrears.h`). With several receivers, all must lack it.

**Test.** `RandomOutputs.EachRowHasWhatItsDecoderGot`, this script, `account/deaf-receiver-counts-as-played srt` and `account/lossy-srt-path-is-billed-as-got`.

**Measured** on loopback, with 840 frames and the default latency:

| 15 s of | decoder got | billed as played |
| --- | --- | --- |
| no large packets | 393, 393 | 393, 394 |
| 5% loss | 840, 840 | 841, 841 |
| 60% loss | 744, 764 | 634, 668 |

**Cost.** Where packets are given up, whole frames that wait behind a hole cannot be told from lost ones, and count as missed: the last row. A closing output waits a round trip longer.
No long path was measured.

**Wrong guesses.** We had written that no sender can know, and that a count would need a threshold of repeats. The first version blamed only frames that were seen open just before
they were due. The random test showed that a stall of the edge then hides a loss. We also guessed that 60% loss would overcount by half at most; it doubles.
