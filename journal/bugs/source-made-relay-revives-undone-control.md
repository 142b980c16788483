# A slow desk that makes the only source a relay revives undone controls (open)

**Found** by an independent check, whose report follows. `tests/cases/decisions/source-made-relay-revives-undone-control.py` shows it.

`apply` at a desk whose date is slow still revives undone controls if the replaced source stays in the plan as a relay.

**Promise.** docs/security.md: what a revoked source undid stays undone, and "`apply` dates the revocation by the running servers". The known issues except only `plan` and `keys revoke`.

**How it shows.** `latency 3s` and `off-air` are undone beside the only source. A desk that is a minute slow applies a plan with a new source, in which the old host is a relay. The site plays at 3.0 s, and the feed is off air.

**Cause.** A change of role revokes the old key by the desk's date. `date_revocations_of_sources` and `PlanHandover::date_revocation` both skip a name that is still admitted.

**How often.** 3 of 3. The control, in which the host leaves the plan, passes. Not brought in by ea6a7e7, but a hole in it: the last release fails too.

**Also seen,** once: a desk that is two days slow revives them when the host leaves, because of `kSlowestDesk`. The manual does not name that limit.

No fix has been tried in code. The revocation covers every key of that name up to its date, so to date it by the set the relay's new key would have to be dated after that too.
- **Mended** by [the log of decisions](../log.md), in which no date orders anything and nothing is merged.
