# tidied-plan-reopens-played-match

**Found** by an independent check of the API and the reports, on real processes of `4bfc606f`.

**How it showed.** A match was on again when the one whose kick-off had ended it left the plan.

**Cause.** That end was worked out afresh from each plan.

**Fix.** `keep_past` stores it first. See [the design](../schedule.md).

**Tests.** `tests/cases/billing/tidied-plan-reopens-played-match.py`, and `RandomDays.*` in lab/schedule.
