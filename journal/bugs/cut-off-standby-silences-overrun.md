# A match that overran had no alerts in spite of `on-air`

**Found** by an independent check of the last changes to the record, which caused it. Its report follows. `tests/cases/alerts/cut-off-standby-silences-overrun.py` shows it.

**Promise.** STATUS-8; docs/status.md: "run `lockstep on-air` if a match overruns".

**How it shows.** The feed plays past the plan's `until`, and rome's host is dead for 22 s. No alert at all fires, in two ways:
1. One of two scraped sources is cut off from the set, so it does not hear of `on-air`, and its `lockstep_delivery_between_matches` is 1.
2. (`early`) No fault: the operator sees extra time coming and runs `on-air` 4 s before `until`. The plan overrules it at `until`.
Before the change (its program and its alerts.yml) LockstepNodeSilent fires in both, as it does with `control`.

**Cause.** packaging/alerts.yml takes `max by (feed)` of `lockstep_delivery_between_matches` over all sources, so one stale source silences all. For 2, Control::policy_for
(src/core/control/control.cpp:335) drops a control older than the last turn, which until a333058 cost no alerts while frames flowed.

**How often.** 2 of 2 for each way.

**Fix.** A feed is between matches only if every source says so, and no source's `off_air` state silences a feed that another sees the sites play. An `on-air` that was given during a match keeps the alerts
armed after its end, for as long as frames come.

**Weighed and left.** To let such an `on-air` keep the feed on air past the match. One that only ended half-time would then have had the whole night owed.

**Cost.** After an `on-air` in a match, a slate in the next break raises alerts until `off-air`.

**Tests.** "a source that is cut off, and has not heard of on-air" in `packaging/alerts_test.yml`, and `ControlTest.WhatPlaysOnAfterAMatchMayBeExtraTimeIfAnOperatorPutThatOneOnAir`.
