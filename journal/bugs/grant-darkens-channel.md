# grant-darkens-channel

**Found** by an independent check of the whole cluster under load, on real processes of `4bfc606f`.

**How it showed.** A grant of a feed ended the switch that held, and the channel fell silent.

**Cause.** The grant reached back to a match that was over, whose kick-off then ended the switch.

**Fix.** `keep_past` stores the edge's offers up to the change. See [the design](../schedule.md).

**Tests.** `tests/cases/record/grant-darkens-channel.py`, and `RandomDays.*` in lab/schedule.
