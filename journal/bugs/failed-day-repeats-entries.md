# A new day's file that failed swelled the last day's

**Found by** a review of the code.

**Showed.** By reading only. A batch that spans midnight was appended to the first day's file every second, while the second's could not be made.

**Cause.** A batch is tried again whole, and was written in order of days.

**Fix.** New files are written first.

**Test.** `AsRunTest.ANewDaysFileThatFailsDoesNotSwellTheLastDays`.
