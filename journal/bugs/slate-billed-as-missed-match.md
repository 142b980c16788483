# A gap under a slate was billed as missed match

**Found by** an independent check of the API and the reports.

**Showed.** A site that was cut off only under a slate had 8.88 s missed.

**Cause.** Only played frames said that they were a slate's.

**Fix.** The source marks its time on air while its slate is up. A gap then is in `not_owed_seconds`. Its frames still count, as a slate's played ones do.

**Test.** `OwnEntriesTest.ASourceSaysWhenItsSlateWasUpSoThatAGapThenIsNoPartOfTheMatch`, and the script.

**Left.** Older records have no such mark, and keep their figures.
