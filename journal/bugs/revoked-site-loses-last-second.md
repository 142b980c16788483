# A revoked site's last two seconds were in no column

**Found** by an independent check. `tests/cases/account/revoked-site-loses-last-second.py` shows it: four decoders got 53 to 57 frames more than were played or unrecorded.

**Cause.** An edge reports every 2 s, and is not heard once it is revoked. It also plays out what it holds, unless its right ends too. The report excused the two seconds before the revocation.

**Fix.** The leader's claim is exact, and says whether the frames on their way are still played. The time since the edge's last word is then unrecorded. A report that also names the edge's own record has it as played.

**Tried.** To owe whatever a host may have played after its last entry. That charged 1.2 s too much where a plan drops the site, since its edge then stops at once.

**Weighed and left.** To take the edge's last entries after its revocation. The key may be a thief's.

**Tests.** `TelemetryTest.ARevokedEdgeIsOwedAllThatItWasSent`. `tests/cases/account/removed-site-loses-last-entry.py` allowed 2 s unrecorded, whatever was lacking, and so passed with this bug.
It now wants the unrecorded time to equal what is lacking, within half a second.
