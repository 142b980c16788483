# Half a second at a match's end was in no column

**Found** by an independent check. `tests/cases/account/end-of-match-in-no-column.py` shows it: of a match of 12 s, a site that was down at its end had 11.51 s in all columns.

**Cause.** The report excuses a latency and 0.8 s before a source notes that a right has ended, since a withdrawal may reach the edge first. It did so too where the right ran out at a date that all knew.

**Fix.** The leader gives its claim the table's date, and the report takes a dated claim as exact.

**Cost.** In older records, a site that was dark when its right ran out in a source's absence has 0.8 s more unrecorded, which it was owed.

**Tests.** `ClusterView.ARightEndsAtItsDateAndNotAtTheNextTurn` and `AsRunTest.ASiteIsOwedAllThatWasDueBeforeTheDateAtWhichItsRightEnded`.
`AsRunTest.ASiteIsOwedJustWhatTheTableGaveItWhileTheSourceWasDown` had the 0.8 s in its figures; its right now ends that much earlier, for the same sums.
