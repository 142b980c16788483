# A relay that links late cannot tell a new source what was undone

**Found** by an independent check, whose report follows. `tests/cases/decisions/late-relay-revives-undone-control.py` shows it.

W, also before (5f6964f mends only sets with a plan): in a set admitted by hand, a new source that reaches a new relay 10 s before the old one revives undone controls. Sites play at 3 s, not 1.2 s, and the feed is off air.

Promise: docs/security.md, "What it undid stays undone, since the feed's other source, or its next one, signs that again"; B3.
How it shows: as tests/cases/decisions/cut-off-new-source-revives-undone-control.py, with `keys admit` and `revoke` in place of a plan. The old relay is in the new source's `join`.
Cause: src/core/control/control.cpp:294. has_every_server() is true where no table lists hosts, so Undoings::tick() (undoings.cpp:95-99) clears fresh_ 10 s after the first peer, and hear() refuses the old relay's word.
How often: 2 of 2. Control passes.

No fix has been tried.

**Mended since,** as [emptied-relay-revives-undone-control](emptied-relay-revives-undone-control.md) was: the new relay learns the undoing with the control, and so does the source.

- **Tests.** `UndoneControl.AlsoIfTheSourceHasLongHeardOnlyANewRelayAndNoPlanNamesTheOld`, and the case.
- **Left.** The control is still sent alone as well. That matters if the new relay too meets the old one late, and the first message is lost. Simulated, the control then returned in 0, 9, 36 and 74 of 200 seeds at 0, 5, 10 and 30% loss.
  To mend it, `Gossip::send_record` would have to send the pair in place of the control.

**The rest is mended too.**

- **Fix.** `Gossip::send_record` sends the pair in place of the control. The feed waits until two servers agree, so a peer that has asked ten times in vain gets the control alone as well: it is of a release that ignores the pair, or too busy to check it.
  Requests are counted, and not time, so an outage uses none up.
- **Tests.** `UndoneControl.AlsoIfPacketsAreLostOnTheWayToSuchARelay`: simulated, the control returns in none of 50 seeds at each of 5, 10 and 30% loss, and without the fix in 15 at 30%. `APeerThatTakesNoEscortStillComesToAgree`.
- **Cost.** A server that ignores the pair agrees later, within 1.5 s in that test, and only while an undoing waits for a source. If ten in a row are lost, the control can still come alone.
