# A late entry for a day that had been removed made the record `edited`

**Found** by an independent check of the operator's tools, 3 times of 3. 0.3.0 passes, since its edges forget their undelivered entries at a restart.

**How it shows.** An old day is removed whole, as docs/reports.md allows. An edge then returns with an entry of that day, and `report` fails for good.

**Cause.** The head forgets a day only if none of its files is there, and it was renewed only after the day's new file had its seal.

**Fix.** The head is also renewed before a file is begun for a day that has none, whatever brings the entry. A day that is removed in part still reads `edited`.

**Cost.** One more write of the head for each day.

**Test.** `AsRunTest.ALateEntryTellsADayThatWasRemovedWholeFromOneRemovedInPart` and `tests/cases/account/late-entry-makes-pruned-record-edited.py`.
