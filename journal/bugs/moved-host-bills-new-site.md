# A moved host's frames were billed to its new site

**Found** by an independent check. `tests/cases/account/moved-host-bills-new-site.py` shows it.

**Shows.** `apply` moved a host from oslo to rome, which had no right to the feed. Oslo's decoder got 549 frames. The sealed report billed oslo for 336, with 0 s unrecorded, and rome for 213.

**Cause.** An entry gets its site when a source takes it, and that is up to 10 s after its first frame, or any time later for a host that was cut off.

**Fix.** The report cuts each host's frames, gaps and stalls at the sources' claims, and gives each piece to the site that the host was of then (`postings.h`). That also mends records that are already stored.
Where the sources' record is lost, the entry's own site stands. The wall leaves such frames out of the new site's count. A host that is down or cut off now moves when the plan does, and not when it is next heard.

**Considered and dropped.** Giving the entry its former site at the source. An entry cannot be split there, and a source that restarts forgets the move.

**Left.** `bytes_received`, which is the host's for all its feeds, still goes to one site a minute at a time.

**Tests.** `AsRunTest.WhatAHostHandsInAfterItsMoveCountsForTheSiteThatItWasOf`, `LiveAccount.CountsNothingThatAHostPlayedForItsFormerSite` and `TelemetryTest.AHostThatIsCutOffIsOwedTheFeedAtTheSiteThatThePlanMovesItTo`.
`AsRunTest.ASiteDoesNotLackWhatItsHostPlayedUnderItsNextName` had expected the whole entry at the new site, and now expects it cut at the move. The case bills oslo for 566 of 566.
