# tidied-plan-revives-on-air

**Found** by an independent check of the API and the reports, on real processes of `4bfc606f`.

**How it showed.** Half-time's `on-air` held again when the match left the plan.

**Cause.** Its lapse was worked out afresh from each plan.

**Fix.** `keep_past` gives the control that end. See [the design](../schedule.md).

**Tests.** `tests/cases/billing/tidied-plan-revives-on-air.py`, and `Past.AnOnAirThatAMatchHasEndedStaysEnded`.
