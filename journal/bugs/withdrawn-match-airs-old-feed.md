# withdrawn-match-airs-old-feed

**Found** by an independent check of the whole cluster under load, on real processes of `4bfc606f`.

**How it showed.** A withdrawal put the channel back on its first feed, in the middle of a group.

**Cause.** The match's turn vanished with its right, and the turn before was joined at any frame.

**Fix.** `keep_past` keeps the turn, and ends it at the withdrawal. Edges still let go when they hear of it, so twins count afresh at the next turn.
See [the design](../schedule.md).

**Tests.** `tests/cases/record/withdrawn-match-airs-old-feed.py`, and `RandomDays.*` in lab/schedule.
