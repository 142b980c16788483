# An edge that kept restarting raised no alert

**Found** by an independent check, with a real Prometheus. `tests/cases/alerts/restarting-edge-raises-no-alert.py` shows it.

**Shows.** Eight kills of 3 s in 56 s left a decoder dark for 26 s. No alert fired, and 4 s after each restart the wall said that all sites were playing, with no alarm.

**Cause.** The time in which an edge is down is unrecorded, not missed, and the alerts and the wall's alarms read only what was missed. The alerts for silent and dark sites need 10 s in a row.

**Fix.** `LockstepSiteWasDown` is critical when more than 0.1% of a site's last two minutes is unrecorded, by every source's count, for 10 s. On the wall, a site that plays again is red for a minute, as after a gap.

**Cost.** A site that stays dead raises this alert beside `LockstepNodeSilent`. So does restarting a site's only edge on air.

**Tests.** `Assessment.ASiteThatHasJustBeenDownIsNotGreenAsSoonAsItIsBack`, and the last test of `packaging/alerts_test.yml`.
`Wall.KnowsOfADeadEdgeWithinTwoSecondsAndOfItsReturn` had expected no word of the outage 6 s after it. It now expects "1 with gaps", and red.
