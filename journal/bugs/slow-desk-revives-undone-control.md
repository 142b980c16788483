# Replacing the only source from a desk whose date is slow revives undone controls

- **Found by** an independent check of [replaced-source-revives-undone-control](replaced-source-revives-undone-control.md).
- **How it shows.** `latency 3s` and `off-air` are undone beside the only source. A desk that is a minute slow at once replaces that source, and the new one plays at 3 s, off air.
- **Cause.** A revocation bears the desk's date, and an undoing that is dated after its key's revocation is dropped. So the undoings of as long as the desk is slow are lost.
- **Weighed, and not built.** A relay knows that it held the undoing before the revocation, but the new source cannot check that. If it took a peer's word, a revoked key could undo what has been ordered since,
  which `ControlTest.ARevokedKeyUndoesNothingAfterwardsWhateverDateItSigns` forbids. `apply` could date its revocations by the set, but that date also says which keys are revoked, and `plan` has no set to ask.
- **Test.** `tests/cases/decisions/slow-desk-revives-undone-control.py`, which is expected to fail. No fix has been tried.

**Mended since,** for `apply`.

- **Fix.** `apply` signs the revocation of a source that leaves anew, by the date that most servers have reached, at most a day past its own. The list of admitted hosts keeps that date, so the name's next key is issued after it.
  It leaves alone a revocation that the server holds already, since what the key has signed since must stay void, and one whose name has been given a later key by hand.
- **Weighed and left.** To date it by the key's last undoing, which a thief chooses. To let an undoing count up to the revocation's date: the control bears the set's date too, and is later than that.
- **Tests.** `PlanHandoverTest.ASourceThatLeavesIsRevokedByTheSetsDateIfTheDesksIsSlow`, and the case, which passes.
- **Cost.** One more question to the server for each source that leaves. If most servers' dates are fast, the revocation is as from a fast desk.
- **Left.** [A revocation that is made with no set to ask](slow-plan-revives-undone-control.md), and by reading, an undoing that a source with a fast date has signed just before.
