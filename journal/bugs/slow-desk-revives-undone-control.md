# Replacing the only source from a desk whose date is slow revives undone controls (open)

- **Found by** an independent check of [replaced-source-revives-undone-control](replaced-source-revives-undone-control.md).
- **How it shows.** `latency 3s` and `off-air` are undone beside the only source. A desk that is a minute slow at once replaces that source, and the new one plays at 3 s, off air.
- **Cause.** A revocation bears the desk's date, and an undoing that is dated after its key's revocation is dropped. So the undoings of as long as the desk is slow are lost.
- **Weighed, and not built.** A relay knows that it held the undoing before the revocation, but the new source cannot check that. If it took a peer's word, a revoked key could undo what has been ordered since,
  which `ControlTest.ARevokedKeyUndoesNothingAfterwardsWhateverDateItSigns` forbids. `apply` could date its revocations by the set, but that date also says which keys are revoked, and `plan` has no set to ask.
- **Test.** `cases/slow-desk-revives-undone-control.py`, which is expected to fail. No fix has been tried.
