# A report on a machine with a slow date left out played matches

Found by an independent check of the operator's tools. Release 4bfc606f has it too.

**Showed.** With the source's date an hour behind, `--all-matches` knew no match, and `--match` had no row for a site that was down.

**Cause.** The command took its own date for the feed's.

**Fix.** A match that is on record has begun, and whatever a source has recorded as aired in it is past. It costs nothing.

**Test.** `AsRunTest.AMatchOnRecordHasBegunWhateverThisMachinesDate`, and the script of this name.
The record's last date can be 10 s old, so on such a machine a silent site is charged up to that much later. The script as found got 7 of 10 s, and now waits 10 s longer.
