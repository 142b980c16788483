# switch-outlasts-next-kick-off

**Found** by an independent check of channels and viewers, on real processes of `4bfc606f`.

**How it showed.** A blackout lasted through the next match on the same feed.

**Cause.** Turns were laid out from whole matches, and switches were put over them afterwards. Adjoining matches were merged first, so the second had
no kick-off.

**Fix.** `Schedule` goes through offers and switches in the order of their times. Turns merge only where nothing came between. See [the
design](../schedule.md).

**Tests.** `tests/cases/matchday/switch-outlasts-next-kick-off.py`, and `RandomDays.*` in lab/schedule.
