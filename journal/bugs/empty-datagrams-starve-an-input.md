# empty-datagrams-starve-an-input

**Found** by an independent check of the product's guards, on real processes. `zeros-at-the-tunnel-deafen-a-relay` has the same cause.

**How it showed.** 10,000 empty datagrams a second at a UDP input cost every site 181 of 200 frames. So did 320 kbps of zeros at a relay's tunnel, where each two bytes became an empty datagram.

**Cause.** `UdpReceiver` skipped empty datagrams. So that a flood of them could not keep it from returning, it reported a full batch of them as an emptied socket. Its caller then rested while the queue grew.

**Fix.** Only the kernel says that a socket is empty. Empty datagrams are handed out like any other, so they count towards each caller's own bound on a turn's work. That covers the node's port, UDP, RTP, FEC and RIST inputs, and SRT's door. The tunnel hangs up on a length that is shorter than any packet.
An input's history uses a record without bytes for its FEC's delay, so it must not note empty datagrams.

**Cost.** None measured. Both scripts now miss 0 of 200 frames.

`UdpReceiver.EmptyDatagramsDoNotPassForAnEmptySocket` and both scripts in `tests/cases/guards` show it.
