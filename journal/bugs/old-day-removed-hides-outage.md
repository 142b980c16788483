# Removing an old day erased an outage after midnight

**Found by** an independent check of the operator's tools.

**Showed.** A site that was dead for the day's first 20 s had 0 s unrecorded.

**Cause.** Claims were repeated hourly, and the first that a report saw was taken for the site's beginning.

**Fix.** The leader repeats them when the day changes, and a repeated claim says so. Nothing before one is excused.

**Test.** `TelemetryTest.EachDaysRecordSaysWhoIsOwedTheFeed`, `AsRunTest.ASiteThatWasOwedTheFeedBeforeTheRecordBeginsHasNoTimeToJoin`.
