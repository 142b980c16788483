# A restart between matches raises an alert in the next

**Found** by an independent check, whose report follows. `tests/cases/alerts/break-raises-was-down.py` shows it.

New with the change (9095230): an edge that is restarted between matches, while a slate runs, raises the critical LockstepSiteWasDown in the next match, all of which it plays.
Promise: STATUS-10, and docs/status.md: a feed that is off air raises no alert, "between its matches even while the encoder sends a slate"; operations.md says to upgrade off air.
Shows: rome is stopped for 6 s in the break, and is back 12 s before the second match. 16 s into the match the alert fires, with rome dark for 0.0 s of it. By the rule it lasts until 2 minutes after the outage.
Cause: lockstep_delivery_unrecorded_seconds grows in the break (a slate counts as on air; the plain report has those 6.2 s too, also before), and the rule's 2 m window in alerts.yml reaches back into the break while its `unless` looks only at now.
How often: 2 of 2. Control passes, and so do the program and rules from before.

**Fix.** The rules record each figure while the feed is off air, and count from the last such value if it is under two minutes old. `LockstepFramesMissed` and `LockstepInputDamaged` had the same mistake.

**Test.** "what went wrong in a break raises nothing in the next match" in `packaging/alerts_test.yml`.
