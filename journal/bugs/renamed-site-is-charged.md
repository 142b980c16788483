# Renaming a site charged it for its twins' restarts

**Found by** an independent check of the operator's tools.

**Showed.** The decoders got 840 of 840 frames. The report had four rows with 1,398, and 8 s unrecorded for the old name.

**Cause.** A host names its old site until it is restarted, and the plan no longer allowed that, so each counted as a site of its own. And an entry
goes whole to the site that its host has when it arrives, which left a hole at the other.

**Fix.** Such a host counts for the site that the plan gives it. No site lacks the time that its host played under another.

**Test.** `TelemetryTest.TwinsStayOneSiteWhenThePlanRenamesIt`, `AsRunTest.ASiteDoesNotLackWhatItsHostPlayedUnderItsNextName`.

**Left.** If the plan arrives between two twins' entries for the same ten seconds, both rows have those frames.
