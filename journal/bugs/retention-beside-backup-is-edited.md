# Deleting a day that a restored backup also had made the record edited

**Found by** an independent check of the operator's tools.

**Showed.** `report` failed and nothing was signed until the next midnight or restart.

**Cause.** The head still named the deleted files, and the reader took the backup's files for what was left of that day.

**Fix.** For a day up to a folder's `deleted-until`, only that folder's files count as left. The note needs no seal: a day that is left in part there is still an edit, and reports say what the note says.

**Test.** `tests/cases/account/retention-beside-backup-is-edited.py`, `AsRunTest.ADayThatIsDeletedBesideABackupOfItLeavesTheRestSealed` and `ANoteOfADeletionExcusesNoDayThatIsLeftInPart`.

**Cost.** None.
