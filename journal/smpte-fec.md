# SMPTE 2022-1 FEC

Every rival has it, and older hardware decoders expect it. The standard's text was not at hand. The format is biTStream's, and the order of
sending follows ffmpeg's `prompeg`, whose source was read, as was that of GStreamer's `rtpst2022-1-fecdec`. No hardware was tried.

## Two edges send the same FEC

| where a matrix begins | for | against |
| --- | --- | --- |
| At the edge's first datagram, as in ffmpeg | Simple | Twins differ |
| Where the 16-bit sequence number is a multiple of its size | Needs only the header | Few sizes divide 65,536, so each wrap breaks a matrix and the FEC's own numbers, every 86 s at 8 Mbps |
| **Where the feed's 64-bit count is** | No break, and the FEC's numbers follow from it too | The count must be handed to the writer |

A paced edge that lacks the frame before sends one short datagram, where its twin sends a full one under the same number. FEC over that
would differ, and a receiver that merges the two could rebuild wrong bytes from it. So its row and column get none.

## FEC never delays a frame

It could follow the frame on the same thread. But that thread plays other outputs' frames too, or has their priority, and a keyframe's
FEC is hundreds of datagrams. So it has a thread below playout's priority. It has its own socket on the media's port as well: on one
socket, each ICMP answer from a decoder that does not listen for FEC would fail a send of the media.

## How long an input waits

A column's FEC comes up to two matrices after the datagram that it repairs: 60 ms for 5x5 at 8 Mbps, and 3 s at 0.15 Mbps.

| option | for | against |
| --- | --- | --- |
| Hold back what follows a loss until its repair | No latency | After 250 ms the framer takes the hold for a silent encoder, and the time is taken from the way to the edges |
| A fixed delay, as in hardware | Steady | A default that suits slow feeds costs fast ones half a second for nothing |
| **Hold back for 150 ms at most, and learn a steady delay for the rest** | No latency where FEC is quick, and no option where it is slow | The first seconds of a slow feed have only the rows, and the delay grows once |

The first version learned from any one long wait, so that one stall of the encoder would have cost latency for good. It now takes two
separate waits. The first version also logged 33 repairs on a path that had lost nothing, since FEC had overtaken the media. A repair
now counts only if the original stays away for a second.

## Another stream's FEC

Its SSRC is 0, and ffmpeg sends it from other ports than the media. With two encoders on one port, the wrong one's FEC rebuilds datagrams
whose sync bytes are all in place. Demanding that an origin first match a whole row would stop that, but under a loss of one datagram in
every row and column nothing is ever whole. So proof is demanded only while there is reason for doubt: two senders, a third origin,
another address, or an earlier mismatch.
