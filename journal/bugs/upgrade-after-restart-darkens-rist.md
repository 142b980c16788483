# An upgrade just after a restart darkens a simple-profile RIST receiver

Found by an independent check of the mend that passes a RIST output's flow on, which caused it.

**Showed.** With under about 5 s between a restart and an upgrade, librist's receiver got 0 of 950 frames, all billed as played. Before that mend it lost one buffer at every upgrade.

**Cause.** Not fully traced. The new program keeps the flow. When the receiver times an old peer out, it no longer ties the new one to that flow, and goes on answering.

**Traced**, by reading librist's receiver. The new program sent from new ports, and so was a new peer. In the simple profile librist gives a new peer the listener's first flow,
and pairs its two ports by the flow's id or the address alone. With the peers of three processes alive, that can go wrong. We did not find the step that does.

**Fix.** Whatever goes on with a flow, after an upgrade or a reload, binds the two ports that the flow had. The receiver sees no new peer. It got 950 of 950 frames.

**Tests.** `OutputHandover.ARistReceiverKeepsItsPeer`, and the script of this name.

**Cost.** None measured. If another program takes a port in the moment between, any other is used, as before.
