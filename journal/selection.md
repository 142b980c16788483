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

A wrong guess: that the signed opening would do for everything. It has only the main program's PMT, and only at keyframes.

## Tables that change in a keyframe

A keyframe's opening has the tables as they stand at its end, and an edge that knew no others believed them from its start. If two languages swapped inside that very frame, the packets before the swap were judged wrongly.
The random test had avoided the case. With it included, twins differed, and a direct test leaked a language in 4 of 20 seeds.

| option | verdict |
| --- | --- |
| Withhold every keyframe that holds tables | It needs nothing of the source. But at a constant rate most do, so most cuts of a channel would lose a group |
| Sign the tables of the frame's start | HLS rewrites a whole segment's long tables from the opening, so it would serve stale ones |
| A new mark by which the source vouches for the opening | It would leave no hole, but adds a field to every frame's marks. Not built |
| **The source flags a table that changed in the frame as a discontinuity** | Chosen. Such a table is no duplicate anyway. An edge does not believe a flagged table if the frame has packets on its PID, so it withholds the frame and learns the tables from the stream |

Only the last was built. The random test passed 3,000 seeds with it, and CI runs 100. Tables that are over 0.7 s old have the same flag, so a keyframe that repeats them is withheld needlessly at a start.

Two sources cannot flag a change: one of 0.4.0, and one whose very first tables come in that frame. The leak remains with them. The second also gives that HLS segment another opening than its peer does, by the flag.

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
