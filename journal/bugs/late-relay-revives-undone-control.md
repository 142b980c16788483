# A relay that links late cannot tell a new source what was undone (open)

**Found** by an independent check, whose report follows. `cases/late-relay-revives-undone-control.py` shows it.

W, also before (5f6964f mends only sets with a plan): in a set admitted by hand, a new source that reaches a new relay 10 s before the old one revives undone controls. Sites play at 3 s, not 1.2 s, and the feed is off air.

Promise: docs/security.md, "What it undid stays undone, since the feed's other source, or its next one, signs that again"; B3.
How it shows: as cases/cut-off-new-source-revives-undone-control.py, with `keys admit` and `revoke` in place of a plan. The old relay is in the new source's `join`.
Cause: src/core/control/control.cpp:294. has_every_server() is true where no table lists hosts, so Undoings::tick() (undoings.cpp:95-99) clears fresh_ 10 s after the first peer, and hear() refuses the old relay's word.
How often: 2 of 2. Control passes.

No fix has been tried.
