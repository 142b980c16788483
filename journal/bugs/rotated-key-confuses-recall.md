# A recalled edge is taken as revoked with its earlier key

**Found** by an independent check, whose report follows.

New with the change (9f50db4): a recalled edge is taken as revoked by the revocation of its earlier key, so its outage is not billed.
Promise: unrecorded_seconds is the time that a site was owed the feed but was down.
Shows: hand-admitted rome plays with its second key, is switched off, the source restarts, and then the first key's revocation is handed in. rome has a good key and
the right, but 0 of 15 s are unrecorded. Without the restart, and with the program from before: 15 s.
Cause: ClusterView::recall adds a NodeSummary with key_issued zero, and roll_of's exclusion (telemetry.cpp:45-51) takes any revocation of the name as its own.
With `withdrawn` (also before; the fix misses it): an edge whose key was ever rotated is skipped by recall, so it is billed 15 of 15 s after its right is withdrawn.
The claim would need to hold the key's date.
How often: 3 of 3, `withdrawn` 2 of 2; controls 4 of 4 pass.

**No fix has been tried.** The recall is kept: without it, any restart froze what was owed to every edge that was off.

## Mended since

**Fix.** A claim about an edge that no plan lists holds the date of its key, and is made again when the edge shows a newer key. A source takes that date from its own record as it recalls,
and from another source's claims, since a standby that had only heard of the edge made the same mistake. An edge whose last key was revoked while the source was down is now recalled too, so that its debt ends.

**Test.** `TelemetryTest.ARestartedLeaderKnowsWhichKeyADeadEdgeHad`. The case has 15.0 s unrecorded, and 0.0 s with `withdrawn`.

**Cost.** The date is in the claim's `first`, which claims did not use, so neither the wire nor the record changes its format. An edge that was last heard by an older release has no date, and is treated as before.
