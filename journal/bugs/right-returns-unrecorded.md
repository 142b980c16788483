# After its right had returned, a dead site was reported as perfect

**Found by** an independent check of the operator's tools.

**Mended.** A restarted source never took back an exclusion that it had not seen. Each leader now says who is owed the feed when it first
hears of them, and every hour (see `../one-account.md`).

**Test.** `TelemetryTest.ARestartedLeaderSaysThatAnEdgeIsOwedTheFeedAgain`.
