# one-line-stalls-all

**Found** by an independent check of `f0c82e3`. Its case: A relay serves three edges through one interface, and a fourth through another. The first interface stops sending for 6 s and keeps its queue, as a hung card or a paused link does. Linux charges queued packets to the socket, of which the relay has one. The fourth edge must lose no frame. With `control` the first interface drops its packets instead.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/lines/one-line-stalls-all.py` passes from there on. Its cause and its test were not written down for this bug alone; [a-hosts-own-troubles.md](../a-hosts-own-troubles.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** Linux charges every interface's queue to the node's one socket.
- **Fix.** A peer that finds that socket full gets one of its own.
- **Test.** `Udp.AStalledInterfaceOrASilentNeighbourHoldsUpNoOtherPeer`.
