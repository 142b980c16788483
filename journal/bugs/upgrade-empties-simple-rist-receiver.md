# upgrade-empties-simple-rist-receiver

**Found** by an independent check of the mends to upgrades and lines, on real processes of `8d120b11`.

**How it showed.** An edge sends to librist's `ristreceiver` with the simple profile, and is upgraded on air. About five seconds later the receiver
loses a second of frames. The edge logs nothing, and the report bills them as played. Right outcome: the receiver gets every frame, or the report
counts those that it missed. With the argument `control`, there is no upgrade.

**Showed.** 16 of 16 upgrades: one frame at the handover, and 50 more about 4.3 s later. The report has 0 missed. The control passes. The last release
loses the 50 too (12 of 12). A listening main-profile receiver lost 1 frame in 15 upgrades.

**Cause.** Not traced. Probably the new process sends under a new flow (`Numbers::rist_flow` is not in the baton of `Output::pass_baton`), and librist
drops a buffer when the old one times out.

**Fix.** The baton also passes the flow's id, its numbers and the packets that may yet be asked for. The receiver then lacked no frame.

**Tests.** `OutputHandover.ARistReceiverKeepsItsFlow`, `RistHandover`, and the script of this name.

**Cost.** Those packets are copied once. 0.3.0 passes no flow, so the upgrade from it still empties the receiver.
