# Alerts fire off air while a slate runs (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/off-air-slate-raises-alerts.py` shows it, as an expected failure.

Also before: after `lockstep off-air`, critical alerts fire while either source's encoder still sends a slate, even LockstepNoInput for the source whose encoder was stopped.
Promise: OPS-6 "After off-air, a missing input raises no alarm"; STATUS-10 "A feed that is off air raises no alert but key expiry". (docs/status.md speaks of slates only between matches, and operations.md says the wall is amber while the feed plays, so the site alerts may be meant; the NoInput one contradicts OPS-6.)
Shows: two sources, no matches, off-air Done, one encoder stops, a site is shut down: LockstepNoInput, LockstepNodeSilent and (new) LockstepSiteWasDown fire.
Cause: feed:lockstep:off_air in alerts.yml knows only lockstep_state{off_air}, which is 0 on both sources while any input runs, and between_matches, which is false for a feed without matches (control.cpp:350).
How often: 2 of 2 now, 2 of 2 before. Control (both encoders stop) passes.
