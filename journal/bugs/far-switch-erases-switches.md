# far-switch-erases-switches

**Found** by an independent check of the API and the reports, on real processes of `4bfc606f`.

**How it showed.** A switch in 2072 erased an edge's other switches.

**Cause.** Such a date is packed but cannot be unpacked, so the whole list read as empty.

**Fix.** It is refused. See [the design](../schedule.md).

**Tests.** `tests/cases/billing/far-switch-erases-switches.py`, and `Switches.OneThatCouldNotBeKeptIsRefused`.
