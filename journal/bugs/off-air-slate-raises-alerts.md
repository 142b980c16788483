# Alerts fire off air while a slate runs

**Found** by an independent check, whose report follows. **No fix has been tried.** `tests/cases/alerts/off-air-slate-raises-alerts.py` shows it, as an expected failure.

Also before: after `lockstep off-air`, critical alerts fire while either source's encoder still sends a slate, even LockstepNoInput for the source whose encoder was stopped.
Promise: OPS-6 "After off-air, a missing input raises no alarm"; STATUS-10 "A feed that is off air raises no alert but key expiry". (docs/status.md speaks of slates only between matches, and operations.md says the wall is amber while the feed plays, so the site alerts may be meant; the NoInput one contradicts OPS-6.)
Shows: two sources, no matches, off-air Done, one encoder stops, a site is shut down: LockstepNoInput, LockstepNodeSilent and (new) LockstepSiteWasDown fire.
Cause: feed:lockstep:off_air in alerts.yml knows only lockstep_state{off_air}, which is 0 on both sources while any input runs, and between_matches, which is false for a feed without matches (control.cpp:350).
How often: 2 of 2 now, 2 of 2 before. Control (both encoders stop) passes.

## Mended since, for the inputs' alerts

**Fix.** A source says `lockstep_delivery_off_air` while a command or the plan has the feed off air. If all sources say so, `LockstepNoInput` and `LockstepInputLeg` do not fire.

**Test.** "after off-air a standby needs no input" in `packaging/alerts_test.yml`. In the case `LockstepNoInput` no longer fires. Prometheus needs the new `alerts.yml`.

**Still open** for the sites' alerts, so the case still fails. The same metric would silence them, and that was weighed and left. A feed that plays under `off-air` is time on air in the record, so a site that is down then is billed.
And if the encoder never stops, nothing ends a forgotten `off-air`, so a whole match would have no alert. A missed outage is worse than an alert for a slate.

## Mended since, for the sites' alerts too

`off-air` now ends at a date, a match or a restarted input, so the metric silences all alerts, as the manual says. For the one that nothing will end, `LockstepPlayingOffAir` fires once sites have played under it for five minutes.
The price is those five minutes without alerts, if a match begins at once under a forgotten `off-air`.
