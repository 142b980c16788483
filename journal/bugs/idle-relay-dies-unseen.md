# A spare relay died with no alarm

**Found by** an independent check of the operator's tools.

**Showed.** A killed `idle` relay was shown as no longer taking the feed, and had no `lockstep_site_up`.

**Cause.** A relay that draws nothing may have no way to report, so its silence was taken as a goodbye.

**Fix.** Relays greet each source every second, whatever their feeds. One that the feed does not hear from, and whose link has been quiet
for 8 s, is silent. That includes one that never had the feed open.

**Test.** `TelemetryTest.ASpareRelayIsSilentWhenItsLinkIsAndNoFaultOnceItIsBack`.

**Left.** A relay with no link to the source is still not watched while it is idle. One that is shut down with no feed open looks dead.
