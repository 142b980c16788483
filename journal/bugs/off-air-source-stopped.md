# Time off air was billed while the source was down

**Found by** an independent check of the operator's tools.

**Showed.** A source that was stopped for 25 s off air gave every site a gap and 25.9 spoiled seconds.

**Cause.** Only the source's entries excused time off air, and it makes none while it is down.

**Fix.** Every edge holds the control, so it takes silence as time off air for as long as that is in force. If a source was on air all the
same, the time shows as unrecorded. Letting the source's last word run on in the report was considered, but would excuse a match that an old
disk has lost.

**Test.** `OwnEntriesTest.ASourceThatIsDownWhileTheFeedIsOffAirSpoilsNothing`.
