# upgrade-empties-rist-receiver

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** ristreceiver calls an edge's RIST listener over a perfect network, and the edge is upgraded on air twice. The receiver connects
again at once, but the feed comes under a new flow's name, so it throws away the second that it holds. Right outcome: as at a reload, it gets all but
a few frames, or the edge logs those that it did not get. With `control` the output is opened anew by a reload instead.

**Seen.** ristreceiver, calling the edge's listener, loses the second that it already held: 60 or 61 frames in two upgrades, 4 runs of 4. `output_gap`
names 0 or 1, and the report had 5 missed (one run). A reload that reopens the output loses none (2 of 2). A calling output in the main profile loses
one frame. In the simple profile the second is lost about 4 s later, also after a restart (one run).

**Cause (by reading; librist's side is inferred).** A reload keeps the flow's id and numbers (`Numbers::rist_flow`, `Output::open` in
src/os/io/output.cpp). An upgrade hands over neither those nor the port, and `RistWriter` has no `played_out_at`. So the receiver sees a new flow from
the same peer, and drops the old one.

**Fix.** The baton also passes the flow's id, its numbers and the packets that may yet be asked for. The receiver then lacked no frame.

**Tests.** `OutputHandover.ARistReceiverKeepsItsFlow`, `RistHandover`, and the script of this name.

**Cost.** Those packets are copied once. 0.3.0 passes no flow, so the upgrade from it still empties the receiver.
