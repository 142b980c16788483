# A shorter latency added unrecorded time

**Found by** an earlier independent review.

**Mended.** The skipped frames were dated by how long the edge had waited, which was no time. They now fill their own (see
`../one-account.md`).

**Test.** `OwnEntriesTest.FramesThatAShorterLatencySkipsFillTheirTime`.
