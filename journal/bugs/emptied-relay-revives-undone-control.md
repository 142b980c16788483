# An emptied relay learns controls, but not their undoings (open)

**Found** by an independent check, whose report follows. `cases/emptied-relay-revives-undone-control.py` shows it.

W, also before (5f6964f is incomplete): if the only relay loses its disk between two sources, and the edge is away for the new source's first 15 s, undone controls come back. Sites play at 3 s, and the feed is off air.

Promise: docs/security.md, "What it undid stays undone"; the rule that a node with an empty disk catches up before it answers; B3.
How it shows: the emptied relay learns the latency and off-air from the edge, but not their undoings, and hands them to the new source. The edge returns with the undoings, and is not believed.
Cause: src/core/control/control.cpp:611 tells undoings to sources only, so a relay that catches up gets a control without its undoing; undoings.cpp:95-99 ends fresh_ once all servers have been linked for 10 s, though only an edge holds it.
How often: 2 of 2. Control passes.

No fix has been tried.
