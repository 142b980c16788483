# unbought-match-in-report

**Found** by an independent check of the whole cluster under load, on real processes of `4bfc606f`.

**How it showed.** A site got the first 11 frames of the next match, and was rated in its report.

**Cause.** The edge played until its timer closed the feed.

**Fix.** `RightsIndex::covers` judges each frame by its date. The first try also let every timed right run on for the latency. That sent the feed past
`until`, which a test of the servers rightly forbids, so it was dropped. See [the design](../schedule.md).

**Tests.** `tests/cases/record/unbought-match-in-report.py`, and `FeedsTest.ARightToAMatchLastsUntilItsLastFrameHasPlayedAndNoLonger`.
