# A source's restart just after a break muted LockstepSiteWasDown

**Found** by an independent check, whose report follows. `tests/cases/alerts/restart-after-break-mutes-was-down.py` shows it.

New with the change (9bd8fcf): in the first two minutes after a break, a source's restart mutes LockstepSiteWasDown for a site that was down in an earlier match.
Promise: an alert for "sites that missed or were down for 0.1% of two minutes" (docs/status.md).
Shows, with real Prometheus: rome is down 14 s in match 1; the source restarts early in match 2; rome is then down 5.3 s. 24 s later LockstepSiteWasDown has not fired (in one run no alert at all; in the other only LockstepFramesMissed). Control (rome not down in match 1), and the old rules and program: LockstepSiteWasDown fires.
Cause: packaging/alerts.yml:170-173 subtracts the gauge's value at the break's end, but the gauge restarts from 0, so the difference is negative. Unlike the other two rules it has no `>= 0 ... or` fallback; the lesser of the two baselines since the break is needed.
By the rule's text (not run), the gauge falling when an unheard site shows that it played does the same, and with `min by` one restarted source mutes both. It lasts until 2 minutes after the break.
How often: 2 of 2 runs of the script; the control passed 1 of 1. Load average was over 100.

**Fix.** A recording rule keeps the figure's lowest value since the break, and the alert counts from that.

**Test.** "a source's restart just after a break does not hide that a site was down", in `packaging/alerts_test.yml`.
