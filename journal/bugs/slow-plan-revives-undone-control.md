# Replacing the only source by `plan` at a slow desk revives undone controls (open)

- **Found by** looking for the mistake of [slow-desk-revives-undone-control](slow-desk-revives-undone-control.md) elsewhere.
- **How it shows.** As that one, with `lockstep plan` in place of `apply`. By reading, `keys revoke` does the same. An `apply` before any host has the new files mends it.
- **Cause.** Neither command has a set to ask, so the revocation bears the desk's date, and the undoing a later one.
- **Why it is not fixed.** The new source is shown a revocation, a control that is dated after it, and a still later undoing by the revoked key. A thief who undoes what has been ordered since the revocation shows it the same three records.
  Only the relays and edges know which came first, and any of them may be the thief's. So whatever believes the one believes the other, and a revoked key would gain by it.
- **Test.** `tests/cases/decisions/slow-plan-revives-undone-control.py`, which is expected to fail.
- **Mended** by [the log of decisions](../log.md), in which no date orders anything and nothing is merged.
