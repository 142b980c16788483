# later-right-darkens-channel

**Found** by an independent check of channels and viewers, on real processes of `4bfc606f`.

**How it showed.** A grant from a later time darkened the match that the site had bought.

**Cause.** A right to any moment of a match gave it the channel for all of it.

**Fix.** A match is offered only for the time that there is a right, and never displaces the one that is on. See [the design](../schedule.md).

**Tests.** `tests/cases/matchday/later-right-darkens-channel.py`, and `RandomDays.*` in lab/schedule.
