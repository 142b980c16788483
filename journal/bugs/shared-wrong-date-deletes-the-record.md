# One machine's wrong date deletes the record, if it runs a source and a relay

- **Found by** an independent check of the fix for [wrong-date-deletes-the-record](wrong-date-deletes-the-record.md).
- **How it shows.** Both start 60 days ahead while the sites are off, with `keep_records = "30 d"`. Yesterday is deleted. With two sites on, nothing is.
- **Cause, by reading.** `date_to_delete_by` asks the peers that are linked now, so one with the same wrong date is enough.
- **Not mended.** One idea is to delete nothing by a date far beyond the newest earlier day on record, until an edge has confirmed it.
- **Test.** `tests/cases/account/shared-wrong-date-deletes-the-record.py`, an expected failure.
