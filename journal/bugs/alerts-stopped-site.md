# No alert for a site that was dark after SIGTERM

**Found by** an independent check of the operator's tools.

**Mended.** A stopped site's series were left out of the metrics. It now keeps its `lockstep_delivery_*` series, so `LockstepSiteDark`
fires.

**Test.** `Metrics.ASiteThatWasShutDownIsStillDark`.
