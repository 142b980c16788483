# A fast desk's revocation revives undone controls (open)

**Found** by an independent check, whose report follows. `tests/cases/decisions/fast-desk-revives-undone-control.py` shows it.

If the only source is revoked at a desk whose date is fast, undone controls still come back when its successor and a new relay meet the old relay late.

**Promise.** docs/security.md: what a revoked source undid stays undone, and every node "passes it on with the control". The known issues except a revocation that is dated before the undoing, an undoing that is lost on its way, and nodes that were down for it. None of those is the case here.

**How it shows.** `latency 3s` and `off-air` are undone beside the only source, which is revoked at a desk that is two minutes fast. The new source and a new relay have the revocation, and reach the old relay 15 s later. The site plays at 3.0 s, and the feed is off air.

**Cause,** by reading. `Undoings::is_harmless` refuses every escort while the revocation's date is still to come, and the 10 s in which `hear` would believe it are over. `handle_escort` takes the control all the same, so it is held for good. The refusal is meant, against a thief; its cost to an honest set is not listed.

**How often.** 2 of 2. The control, with the right date, passes. Not brought in by 6f7d92a, but a hole in it: the last release fails with either date.

No fix has been tried in code. Until the revocation's date has come, a node cannot tell this undoing from one that a thief has signed since.
- **Mended** by [the log of decisions](../log.md), in which no date orders anything and nothing is merged.
