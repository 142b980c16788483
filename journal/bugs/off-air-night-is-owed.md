# off-air-night-is-owed (open)

**Found** by an independent check of the record's fixes. A source that is stopped off air while a slate runs leaves the night as unrecorded time. It is older than those fixes.

**Cause.** Not traced.

**No fix has been tried.** `cases/off-air-night-is-owed.py` shows it, as an expected failure.
