# A relay that was down for an undoing revives the control (open)

**Found** by reading, while [emptied-relay-revives-undone-control](emptied-relay-revives-undone-control.md) was mended. `tests/cases/decisions/stale-relay-revives-undone-control.py` shows it.

**Shows.** A relay is down while controls for all feeds are undone, and the only source is then revoked. If its successor hears only that relay for over 10 s, in a set with no plan, the controls hold again for good.

**Cause.** By then the source has the control, and has taken the revocation as old. It cannot tell a late honest undoing from one that a thief has signed with the revoked key and an earlier date.

No fix has been tried. To believe such an undoing at any time would let a revoked key undo controls.

**Wrong guess.** That a firewall between the nodes' ports would keep the relay uninformed. It still learned the undoings, so the case stops the other nodes.
- **Mended** by [the log of decisions](../log.md), in which no date orders anything and nothing is merged.
