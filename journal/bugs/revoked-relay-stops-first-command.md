# revoked-relay-stops-first-command

**Found** by an independent check of the operator's tools, on real processes.

**How it showed.** A set with a source and two relays is run by `plan` alone. One relay is lost, and is revoked as docs/security.md says. Later the
source is upgraded on air. The first match goes to extra time, and an operator runs `extend`. It is refused, since the source has not heard from the
revoked relay. Right outcome: the match is extended, as under 0.3.0. With the argument `control`, the source is not upgraded.

**Cause.** A revoked server may have a new key, so a log's beginning waited for it unless the admitting key's folder showed otherwise. 0.3.0 passes,
so this was a regression.

**Fix.** A revoked relay is not counted if most servers answer and no mark says that a log has begun.

**Cost.** A source that is installed anew could begin a second log, if the first is only at a relay whose key was rotated by hand, and no key that it
sees has a `.begun` file.

`Recovery.AFirstCommandWaitsForNoRevokedRelay` and `tests/cases/decisions/revoked-relay-stops-first-command.py` show it.
