# Putting a date right took played frames from the sums

**Found by** an independent check of the operator's tools.

**Showed.** The source's date was 30 s fast, and all nodes restarted with it right. The report lacked as many frames as the dates
overlapped.

**Cause.** Between timelines the sums go by dates, so the later frames were taken for the earlier ones.

**Fix.** No host plays two timelines at once. If one has played both at the same dates, the sums lay the second after the first. Doing so
for any two timelines would count twice a split in which both really ran.

**Test.** `AsRunTest.ADateThatIsPutRightAtARestartOfAllNodesTakesNothingFromTheSums`.

**Left.** If no host played in both at the overlapping dates, the time owed there still counts once.
