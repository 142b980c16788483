# other-matchs-end-breaks-channel

**Found** by an independent check of channels and viewers, on real processes of `4bfc606f`.

**How it showed.** RTP numbers leapt in mid-match when another match ended.

**Cause.** Turns were laid out from whole matches, and switches were put over them afterwards. That made a second turn of the feed that was on, which
passed for an order to join twins.

**Fix.** `Schedule` goes through offers and switches in the order of their times. Only a switch renews a feed. See [the design](../schedule.md).

**Tests.** `tests/cases/matchday/other-matchs-end-breaks-channel.py`, and `RandomDays.*` in lab/schedule.
