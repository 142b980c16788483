# ended-right-keeps-channel

**Found** by an independent check of the whole cluster under load, on real processes of `4bfc606f`.

**How it showed.** A timed right that had ended kept the channel from a bought match.

**Cause.** A right to any moment of a match gave it the channel for all of it.

**Fix.** A match is offered only for the time that there is a right. See [the design](../schedule.md).

**Tests.** `tests/cases/record/ended-right-keeps-channel.py`, and `RandomDays.*` in lab/schedule.
