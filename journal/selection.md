# One program, or some languages

## The problem

Tried as a host broadcaster would, 0.4.0 gave every taker every commentary, so languages could not be sold apart. ffmpeg behind the edge cut a feed down, but turned SCTE-35 into `bin_data`.
A filter of PIDs is easy. What is hard is that twins must still send the same datagrams, whenever each started and whatever it missed.

## Choices

Only the chosen design was built. The others were ruled out by reasoning, and have no numbers.

| question | options | chosen, and why |
| --- | --- | --- |
| RTP numbers | count the datagrams that are left; send shorter datagrams under the signed numbers; null packets | Null packets. A count depends on when an edge started. Short datagrams break SMPTE 2022-2, and FEC's layout. The price is that RTP saves no bytes |
| The tables' counters | count the new packets; reuse the encoder's | Each of the encoder's packets is replaced by one with its counter, so no history is needed. Spare ones are stuffing |
| Knowing the tables | the source signs every program's with each frame; go on with the old ones after a gap; forget them | Forget them. Signing adds state and bytes to every feed for the few that select. Going on would pass the wrong language if the lost frame swapped two. The price is up to one repeat of the tables after a gap, inside a group of pictures that the gap has spoiled already |
| An upgrade | learn the tables again; hand them over | They pass with the output's other state. Learning them would lose about 100 ms and the rest of that group |
| A PCR on sound that is left out | move it to the video; keep it alone | Alone. Moving it would change packets that are promised exact |
| Viewers | by each request; by the edge's settings | Settings, since a viewer must not be able to ask for more. Each selection by request would need its own cache of segments |

A keyframe's opening has the tables as they stand at its end, and an edge that knows no others believes them from its start. If tables swap two languages inside that very frame, the packets before the swap are judged wrongly.
Withholding every keyframe that holds tables would close that, but at a constant rate most do, so most cuts of a channel would lose a group. The random test therefore begins no change of tables near a keyframe.

A wrong guess: that the signed opening would do for everything. It has only the main program's PMT, and only at keyframes.

## Cost

One output, made-up streams at 60 fps, 20 s, three runs each on a busy 32-core machine. The frame is copied once.

| feed | left out | made null | slowest 1% of frames |
| --- | --- | --- | --- |
| 8.4 Mbps | 0.024 to 0.025% of a core | 0.026 to 0.029% | 24 µs |
| 61 Mbps | 0.136 to 0.137% | 0.142 to 0.148% | 123 µs |

So outputs with one selection do not share the work.

## Checks

Four public streams (one off air, with three E-AC-3 tracks and subtitles; one with SCTE-35) and a multiplex of two programs went through the selector. ffprobe listed just what was chosen. tshark found no broken counter, CRC or table.
The off-air stream's audio description has the code `qad` in its language descriptor, though ffprobe shows it as `fra`. It is selected as `qad`.
