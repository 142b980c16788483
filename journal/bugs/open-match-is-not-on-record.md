# open-match-is-not-on-record

**Found** by an independent check of the API and the reports, on real processes of `4bfc606f`.

**How it showed.** A match with no end had no report once it had left the plan.

**Cause.** An entry cannot be so long, so none was written.

**Fix.** It goes on record with an end up to ten minutes ahead, which moves on, and is set when the match leaves the plan. The record still holds at
most 14 days of one match. See [the design](../schedule.md).

**Tests.** `tests/cases/billing/open-match-is-not-on-record.py`.
