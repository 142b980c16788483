# A revoked site lost its last ten seconds from the bill

**Found** by an independent check, whose report follows. `tests/cases/account/removed-site-loses-last-entry.py` shows it.

A site that is revoked or taken out of the plan while it plays loses up to 10 s of played frames from the bill, and is charged that time as unrecorded.

**Promise.** docs/operations.md, frames_played and unrecorded_seconds; CHANGELOG: "The record survives the end of a right", "A revoked site is no fault".

**Shows.** plain use, by `apply` or `lockstep revoke`. The decoder got 517 frames with no gap; the sealed report has 274 played and 7.3 s unrecorded. A killed host loses only 1 to 2 s.

**Cause**, from reading. the source holds the edge's growing entry, but ClusterView::review_standing (src/core/telemetry/cluster_view.cpp) sets kRevoked without keep_last_words(),
which only fall_silent() and boot_of() call. The edge itself is refused from then on (admit_late).

**How often.** every time; the amount is the age of the open 10 s entry.

**Fix.** The leader records the growing entry of a revoked edge, as it does of a silent one.

**Test.** `TelemetryTest.WhatARevokedEdgeWasLastHeardToPlayIsOnRecord`.

**It came back** when a plan's entry began to carry its revocations, and this script found that. The edge is now cut off before it hears
that its right has gone, and plays the 1.2 s that it holds. The record took those frames for not owed, so about 33 were in no column. They are
owed if the edge's last terms covered the moment of its revocation. `RevokedEdge.IsOwedAllThatItWasSent` shows it. It costs nothing.
