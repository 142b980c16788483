# Dropping a source from the plan brought back controls that had been undone

**Found** by an independent check of the operator's tools. `tests/cases/decisions/revoked-source-revives-undone-control.py` shows it.

**Showed.** `latency 3s` and `off-air` were given for all feeds, and undone beside one source. A later `apply` without that source moved every site from 1.2 s to 3 s, on air.

**Cause.** A feed's undoing only hides the control for all feeds. When it fell with its key, the other source signed "what holds now" in its place ([undone-control-returns](undone-control-returns.md)), and that was the hidden control.

**Fix.** An undoing that falls is replaced by an undoing. The source goes by that from the moment of the revocation, before it has signed: a latency that held for one tick would still move every site.

**Weighed and left.** To replace every fallen control by an undoing. A stolen key's `latency 20ms` would then take the admitting key's own latency with it.
To let a revoked key's undoings stand: the thief could go on signing them with early dates.

**Tests.** `ControlTest.AControlForAllFeedsStaysUndoneWhenTheSourceThatUndidItIsRevoked`, and `ControlTest.AControlForAllFeedsHoldsAgainWhenOneThatStoodInItsPlaceFalls` for what must not change.

**Cost.** What a stolen key has undone stays undone until someone gives it again. That was so already for a feed's own controls.

**Left.** The control still returns if no other source of the feed ever held the undoing, or if the revoked source had since replaced the undoing by a control of its own, whose lapse is logged.
That was mended later: [replaced-source-revives-undone-control](replaced-source-revives-undone-control.md).
