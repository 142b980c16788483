# A match's card gave other shares than its report

**Found by** an independent check of the wall in a browser.

**Showed.** After a source's restart the card had 91.5% and 0% where the report had 79.9% and 25.6%. A channel that had been switched away showed 100%.

**Cause.** The wall counted from its process's start, and left standby out of what was owed.

**Fix.** A source counts the newest match's entries from its own record, each once. Its metrics leave those out, or a restart would fire old alerts. Standby is owed, as in the report.

**Test.** `LiveAccount.ARestartedSourceCountsTheWholeMatchButItsMetricsDoNot`, `MatchBoard.TimeOnAnotherFeedLowersAShareAsInTheReport`, and the script.

**Left.** It reads back 32 MB, which is three hours of 60 sites.
