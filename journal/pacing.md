# Pacing

A hardware decoder recovers its clock from PCR arrivals. The target is jitter under 1 ms at p99 for a
constant-rate feed, with each frame's first byte still at its deadline.

`bench/pacing.py` at 77016d9: a real source and edge on loopback, 60 s, an 8-vCPU EPYC virtual machine.
Jitter in ms, p99 / most.

| Feed | One burst a frame | Paced |
| --- | --- | --- |
| 8 Mbps, sent evenly | 13.3 / 13.5 | 0.28 / 0.56 |
| 1 Mbps, sent evenly | 33.2 / 52.8 | 0.27 / 0.40 |
| 8 Mbps, paced by ffmpeg | 13.3 / 14.2 | 0.73 / 1.00 |

On a shared 32-core machine at load 36 the first two gave 0.42 / 3.9 and 0.44 / 4.6. The third gave
28.9 at p99, and a 50 Mbps run gave 1,497 on the paced and the unpaced output alike. I did not record
those two inputs; in other runs under load ffmpeg's own pace slipped in steps.

## Decisions

- **Spread evenly over the frame's span, rather than carry each packet's arrival time.** For a
  constant-rate feed whose captures follow the PCR, even spacing is the original spacing less the
  network's jitter, and it costs one signed number a frame. Arrival times were not built.
- **A PCR leads its datagram.** In the seventh place it would leave six packets early: 1.1 ms at 8 Mbps
  and 9 ms at 1 Mbps, by arithmetic. The price is one short datagram for each PCR.
- **Unpaced is the default.** One system call keeps a whole frame inside the ±8 ms window, and a freeze
  cannot split it.

## What pacing cannot do

I expected `-muxrate` to give a constant-rate feed. It is one by its bytes, but ffmpeg sends it a frame
at a time, over 100 ms from its PCR, and a frame's deadline follows its arrival. Adding `bitrate=` alone
falls behind for good. With `burst_bits` at 100 ms of the rate, ffmpeg often still sends a frame at a
time (paced jitter at p99: 9.8 ms at 8 Mbps, 43 at 1 Mbps); at 5 ms it slips whenever it oversleeps
(14.8 and 5.9 ms, from recorded arrivals). 10 ms worked, and the manual gives that.

An edge could re-time such a feed by its PCR alone, behind a buffer of its own. I did not build it:
each edge would settle on an offset that depends on when it joined, so sites would no longer agree.

## Full datagrams, each with its own stamp (56ee7f2)

Hardware decoders often take only seven packets to a datagram (SMPTE ST 2022-2). Cutting each frame afresh left 4 to 11% of them short,
and all of a frame's datagrams bore one RTP stamp.

| option | why not, or why |
| --- | --- |
| pad each frame's last datagram with null packets | Not built. It adds about 2.6% to the rate, spoils the PCRs' accuracy, and changes the bytes |
| always cut by the count of packets | Not built. A slate of two packets a frame would wait three frames for its datagram |
| let each edge judge the rate from the PCRs | Not built. A twin that has just joined, or missed a frame, would cut and stamp otherwise |
| **the source judges the rate, and signs each frame's packet times** | 1 byte a frame, or 9 at a constant rate |

One count serves both kinds of feed: where the rate varies, the source rounds its count of packets up to a whole datagram after each
frame. The stamps come from the PCR, because the DTS is up to a second from when a packet is sent, and capture times differ between sources.

Real processes on loopback, on a shared machine at a load of about 35; one run each. A 6 Mbps MPEG-2 multiplex from ffmpeg, 16 s:

| | result |
| --- | --- |
| short datagrams; equal stamps | 0 and 0 of 9,128, and the bytes are the input's |
| arrival less stamp, p1 to p99 | 0.37 ms |
| a twin that joined late and missed 35 frames | 3 of 7,442 datagrams differ: the short ones at its start and at each end of the gap |
| the same with `fill=1` | none short, numbers rise by one, the longest silence is 12 ms, and it ends on its twin's numbers |

`bench/pacing.py`, 30 s, PCR jitter in ms at p99:

| feed | f0c82e3 | now, played out at the feed's rate | now, by the datagram's arrival |
| --- | --- | --- | --- |
| 8 Mbps | 0.58 | 0.52 | 0.63 |
| 1 Mbps | 0.57 | 0.38 | 4.66 |

The last column is the price: a PCR no longer leads its datagram, so a decoder that ignores its place there sees up to six packets of
jitter. That is true of any ST 2022-2 sender. A frame's first byte also leaves up to six packets after its deadline, which is over 8 ms
below 1.1 Mbps.

**Beside a gap, whole frames and equal twins conflict.** The datagram at each end holds packets of a frame that this edge lacks. Leaving
it out would cut a frame that the edge does have, so it goes short under the same number, and at least 6 ms late so that the twin's whole
one is first. If that twin's path is more than about 5 ms slower, the merge loses up to six packets.

**A wrong guess.** At first every new stream counted as constant until its PCRs said otherwise. ffmpeg sends a PCR only every 100 ms or
so, and by then the count had drifted for good from an unpaced twin's; `Twins.SendTheSameDatagrams...` caught it. Now the first picture
must look padded, and a small difference is taken back when the rate turns out to vary. At a constant rate, a paced and an unpaced output
cannot agree.

**Filler** runs 10 ms behind the feed's own time, since a frame may begin 7.5 ms late, and takes the numbers of the packets that it stands
for. When the encoder itself pauses, nothing counted those packets, so the output counts on by itself and parts from its twin. Hence the
warning. A feed whose rate varies has no rate to keep, and gets no filler.
