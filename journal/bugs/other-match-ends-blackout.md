# other-match-ends-blackout

**Found** by an independent check of channels and viewers, on real processes of `4bfc606f`.

**How it showed.** A blacked-out match went on air when another match's extra time ended.

**Cause.** Turns were laid out from whole matches, and switches were put over them afterwards. The waiting match's turn moved past the switch.

**Fix.** `Schedule` goes through offers and switches in the order of their times. A switch keeps off every match that had kicked off by then. See [the
design](../schedule.md).

**Tests.** `tests/cases/matchday/other-match-ends-blackout.py`, and `RandomDays.*` in lab/schedule.
