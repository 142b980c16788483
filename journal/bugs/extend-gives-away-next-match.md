# extend-gives-away-next-match

**Found** by an independent check of the API and the reports, on real processes of `4bfc606f`.

**How it showed.** `extend` of a match with no `until` gave its sites the next match.

**Cause.** The next kick-off was filled in as the match's end, and the time was added to that.

**Fix.** `Match::yields` keeps the two apart, and such an `extend` is refused while the match is on. See [the design](../schedule.md).

**Tests.** `tests/cases/billing/extend-gives-away-next-match.py`, and `RandomDays.*` in lab/schedule.
