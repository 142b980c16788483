# A control came back if only a since revoked source had undone it

- **Found by** reading, and left open by [revoked-source-revives-undone-control](revoked-source-revives-undone-control.md) and [undone-control-returns](undone-control-returns.md).
- **How it showed.** `latency 3s` and `off-air` were given for all feeds, and undone beside the only source. A plan replaced that source, and the new one played at 3 s, off air.
- **Cause.** Only a source that held an undoing as it fell signed it again. Nobody remembered one that a later control had replaced, and so it was lost when that one fell.
- **Fix.** Every node keeps and stores the last undoing that has left its set, and tells it to a source before they compare records. The source signs it again. If the key is revoked, the undoing must be no later than the revocation,
  and a source believes a peer only for 10 s of being linked after it first learns of that revocation.
- **Weighed and left.** To let such undoings stand in the set. A thief could go on signing them with early dates, and nodes of two releases would never agree.
- **Tests.** `UndoneControl.*`, `ControlTest.ARevokedKeyUndoesNothingAfterwardsWhateverDateItSigns` for what must not change, and `tests/cases/decisions/replaced-source-revives-undone-control.py`.
- **Cost.** One new message, which earlier releases ignore, as they do the up to 1,024 records at the end of the stored list. A source that starts with an empty disk can be told an undoing that a thief has backdated; it could be before, too, if that came ahead of the revocation.
- **Left.** The control returns if the revocation's file was made before the undoing, or if none of the new source's peers has held the undoing or kept its disk. If every copy of the message is lost at first, the source may lead with the old control for a moment.
- **Since then** the 10 s [outlast a restart](restarted-new-source-revives-undone-control.md), and [run for each peer](cut-off-new-source-revives-undone-control.md). [A slow desk](slow-desk-revives-undone-control.md) still loses an undoing.
