# Frames count as played at a receiver that answers but gets none

**Found** by an independent check, whose report follows. `tests/cases/account/deaf-receiver-counts-as-played.py` shows it.

Frames count as played while an SRT or RIST receiver gets none of them, as long as its own packets still reach the edge; nothing is logged and `/health` stays 200.

**Promise.** docs/promises.md, `report`: it "counts what each site, host and decoder got". docs/inputs-outputs.md: "An output that fails or blocks is logged".
docs/operations.md says "only while a receiver answers", and docs/limits.md that a receiver drops late packets without telling the edge. But here the RIST receiver hears nothing to answer, and the others ask for every packet in vain.

**How it shows.** ristreceiver calls a RIST listener, and the way to it is cut for 15 s. It lacks 450 of 840 frames; the report has 841 played, 0 missed and 0 s unrecorded.
With `srt` or `rist` the edge calls, and the path drops IP packets of over 1,300 bytes, as a tunnel does. The decoder lacks 446 frames and gets scraps of them, with the same report and no warning.

**Cause** (by reading). `RistWriter::heard_at` takes any report from a peer as confirming all that was sent before it, whatever the report says has arrived. `SrtWriter::review` takes any ACK so, and a receiver also acknowledges what it has given up.
The receiver report's highest number, and requests for a packet that go on until its time is up, would show both.

**How often.** 3 of 3, `srt` 2 of 2, `rist` 2 of 2. The control, a cut both ways, is billed rightly. The last release has it too.

**Not fixed, and nothing was built.** libsrt tells a sender only how many packets were asked for again, not which ones or whether they came, so a count would need a threshold
that could bill a lossy path which repairs its losses. For RIST, `parse_report` reads no reception blocks yet, and what each receiver puts in them must be measured first.

**Mended for RIST**, by echoes as large as the feed's packets ([rist.md](../rist.md#does-the-feed-arrive)). The report has 404 of the 452 frames that the decoder
lacks as missed, and 408 of 447 with `rist`. The rest left within a buffer and 0.6 s of the next proof. `srt` is still open.

**For SRT the column is named for what is known.** An output's row has `played_means`, which is `sent in time`. Its requests for repair are not yet beside it.

**Mended for SRT** too, by the timing of its acknowledgements: [starved-srt-receiver-billed-as-played](starved-srt-receiver-billed-as-played.md).
