# A restart of the source forgot a dead relay

**Found by** an independent check of the operator's tools.

**Showed.** The wall went from amber to green.

**Cause.** Relays were watched by their links alone, and a new process has none to a dead one.

**Fix.** A planned relay that has neither a link nor a report is absent.

**Test.** `TelemetryTest.APlannedRelayWithNoLinkIsAbsentUntilItGreetsOrThePlanDropsIt`.

**Cost.** So is a sound relay that has no path to this source, while it does not carry the feed.
