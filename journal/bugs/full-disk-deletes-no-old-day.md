# `keep_records` deleted nothing from a full disk

**Found by** an independent check of the code's suspects.

**Showed.** The warning advised `keep_records`, and the record stayed unstored after it was set.

**Cause.** The day was noted in a new file before it was deleted.

**Fix.** If the note fails, the day's entries go first. Its seals go after the note, so that a second failure is tried again. The note is replaced whole, so a failure keeps the last one.

**Test.** `tests/cases/suspects/full-disk-deletes-no-old-day.py`.

**Cost.** On a full disk, a report that is made between those two steps calls that day edited.
