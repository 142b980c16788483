# Each of two standbys got half the record, and one choked on a large set

**Found by** an earlier independent review.

**Mended.** Only a standby wrote receipts. Now the leader does, and each source copies its log by pages (see `../one-account.md`).

**Test.** `TelemetryTest.EveryOneOfThreeSourcesGetsTheWholeRecord`, `AStandbyKeepsUpWithThousandsOfEdgesAndIsNeverCalledSilent`.
