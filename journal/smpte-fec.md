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
FEC is hundreds of datagrams. So it has a thread whose priority is below those of playout and forwarding. It has its own socket on the media's port as well: on one
socket, each ICMP answer from a decoder that does not listen for FEC would fail a send of the media.

When segmentation offload became the default, GStreamer lacked 118 of 3,077 datagrams, and none with `offload=0`. The host's filter had dropped
runs of about 40 datagrams as one packet, as its queues would too. So an output with FEC uses offload only on request.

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

## Against other makers

Real processes on loopback; the scripts are in `tests/cases/peers`.

| peer | losses | result |
| --- | --- | --- |
| from ffmpeg's `prompeg`, 10x5 at 8 Mbps | 416 datagrams: whole rows, strays, and some FEC | 0 of 419 frames missing, and 105 without `fec=1` |
| the same, 5x5 at 0.6 Mbps | 46 datagrams | 0 missing |
| to GStreamer's `rtpst2022-1-fecdec`, 6x5, unpaced and paced | 7% in bursts of a row, and strays | All 492 and 378 repaired |
| a twin that starts 5 s later | | All 792 and 1,029 of its FEC datagrams are the first edge's |

`ffmpeg -re -c copy` pauses for 250 ms between bursts, so even at 8 Mbps the input learns a delay of about 280 ms from it.
GStreamer gives a repaired datagram the SSRC 0, and I expected its `rtpbin` to take that for another stream. It lost 0 of 300 frames, so our SSRC stays.

## Cost

`bench/fec_cost.py`, 5x5, on a shared machine, in percent of a core. Loopback charges the receiver's work in the kernel to the sender.
Each figure is the range of two or three runs of 6 s.

| feed | the output's FEC thread | the input's thread, without and with FEC |
| --- | --- | --- |
| 1 Mbps | 0.15 to 0.16 | 0.6; 1.0 to 1.3 |
| 8 Mbps | 0.3 to 0.4 | 0.7 to 0.8; 1.2 to 1.4 |
| 200 Mbps | 4.2 to 4.7, and 1.1 with `offload` (one run) | 9 to 10; 15 to 17 |
| 8 Mbps, paced | 0.8 to 0.9 | 3.7 to 3.8; 4.7 |
| 200 Mbps, paced | 12 to 14 | 35 to 37; 43 to 48 |

A paced output first woke the FEC thread for each datagram (1.6 and 18), and the input looked at three sockets for each (6.0 and 56).
The thread is now woken only when FEC is due, and the FEC's sockets are read every 5 ms.

Eight outputs of 50 Mbps with 4x4, on one core, logged no gap and no late frame in two runs. Without FEC they logged 32 and 2 such lines, probably since
seven had no listener, and the FEC's socket was not there to take the ICMP answers. A paced output of 200 Mbps takes over 80% of a core without FEC.
On that one core the edge logged 0 and 3 such lines without FEC, and 2 and 0 with it (12 before the changes above). On two cores it logged none in two runs.
