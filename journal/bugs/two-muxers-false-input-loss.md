# With two muxers, the leader borrows tables that its input never lacked (open)

**Found** by an independent check, whose report follows. `cases/two-muxers-false-input-loss.py` shows it.

With two muxers of one encoder, and the standby's input a little sooner, the leader splices the other muxer's packets into its own whole input, and raises a false alarm that its input loses packets.

**Promise.** The edge plays what the encoder sent. docs/redundancy.md says of two muxers that neither can be relied on to fill the other's losses, but not that a stream with no loss is changed.

**How it shows.** No fault and no loss, RTP inputs, the standby 20 ms sooner. Within the first 2 s the edge's output has a PAT and a PMT (376 bytes) that the leader was never sent.
The leader then has the trouble "this source's input loses packets, so only the other's protects the feed". With one muxer neither happens.

**Cause** (by reading, not traced). The two muxers' bytes are the same at first, so the sources lend to each other. The splicer passes on the borrowed packets that come first, and then takes their absence from its own input for a loss (`mended_at_`).

**How often.** 2 of 2, and the false alarm in 7 of 7 other such runs. The last release has it too, so none of the new changes brought it in.

No fix has been tried.
