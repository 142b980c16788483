# An emptied relay learns controls, but not their undoings

**Found** by an independent check, whose report follows. `tests/cases/decisions/emptied-relay-revives-undone-control.py` shows it.

W, also before (5f6964f is incomplete): if the only relay loses its disk between two sources, and the edge is away for the new source's first 15 s, undone controls come back. Sites play at 3 s, and the feed is off air.

Promise: docs/security.md, "What it undid stays undone"; the rule that a node with an empty disk catches up before it answers; B3.
How it shows: the emptied relay learns the latency and off-air from the edge, but not their undoings, and hands them to the new source. The edge returns with the undoings, and is not believed.
Cause: src/core/control/control.cpp:611 tells undoings to sources only, so a relay that catches up gets a control without its undoing; undoings.cpp:95-99 ends fresh_ once all servers have been linked for 10 s, though only an edge holds it.
How often: 2 of 2. Control passes.

No fix has been tried.

**Mended since.**

- **Fix.** A node that keeps an undoing sends it with the control that it undoes, in one message, ahead of the control alone. Whoever lacked that control takes both, at any time: it loses nothing that it had, and the sender could have withheld the control.
  With undoings in several feeds it waits for them all. Relays and edges also hear undoings as sources did, for 10 s after a revocation is new to them, which brings an old disk up to date. A source with a slow date signs its undoing after the control.
- **What a revoked key cannot do by it.** Undo a control that the node holds, or one that is dated after the revocation, or any while the revocation's date is still to come.
- **Wrong guess.** That this would replace the 10 s. A node that has the control from an old disk needs a later word, and cannot tell a late honest one from a thief's.
- **Tests.** `UndoneControl.AlsoIfTheSourceHearsOnly*`, `AlsoIfTheSourcesDateIsSlow`, `UndoneInManyFeeds.*` and the case. For what must not change, `ControlTest.ARevokedKeyUndoesNothingHeldOrOrderedSinceByComingWithAControl` and `ARevocationThatIsDatedAheadLetsItsKeyUndoNoNewControl`.
- **Cost.** One new message, which earlier builds ignore, and only while an undoing waits for a source. Every node writes its controls once more after a revocation.
  Simulated, with a new relay between the old one and the new source, the control returned in none of 200 seeds at each of 0, 5, 10 and 30% loss.
- **Left.** The control returns if the new source learns it from nodes that were down for the undoing, and meets the others only after it has taken the revocation as old. See also [late-relay-revives-undone-control](late-relay-revives-undone-control.md).
  The first is [stale-relay-revives-undone-control](stale-relay-revives-undone-control.md), which is open.
