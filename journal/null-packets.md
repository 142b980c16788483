# Null packets off the wire

## The problem

Feeds for hardware decoders are padded to a constant rate, often by 15%. The padding must reach the decoder bit for bit, and some muxers
put counters or data in it.

## Options

These were weighed on paper; only the last was built.

1. **A list of places in the seal.** It grows with the frame, and a frame of a slate is nearly all padding.
2. **Runs.** A run is known only at its end, so the packer would hold bytes back, and padding is mostly spread one packet at a time.
3. **One byte for each null packet**, in its place: its counter, and whether it equals a packet of zeros or the model. The model is a
   packet of ones, until a null packet with other contents has travelled whole in that frame.

Other packets keep their sync byte, which tells them from those bytes. Dropping it would save 0.5% on every feed, but every frame would
then be copied and hashed twice at every node. As it is, a frame without padding is not touched, and its seal grows by one byte.
Whole headers were later dropped after all, with one hash: see [latency.md](latency.md#shorter-heads-74f5218).

The signature covers the packed bytes, or a relay could pack a frame in another way and have honest symbols taken for lies.

## What it gains

In `padding_test`, a frame with 15% padding shrinks by 14.9%, by 13.9% if the padding has a pattern of its own, and not at all if it holds
random data. With whole nodes, a 5 Mbps stream that is about half padding takes under 60% of its size on the last hop.

The beacon's rate is what travels, so the wall and the doctor show that. The rate that room is kept for includes the padding.
