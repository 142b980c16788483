# Tables for players, and where a decoder can start

**Problem.** `watch` was dark with DVB's usual PAT, and with a PMT of two packets. hls.js 1.7.5 takes the PAT's first entry for the program, takes
every packet on the PMT's PID for a whole PMT, and reads no further in one than an entry of ATSC's E-AC-3. The tables that the source repeats before each
segment also broke the counters whenever they were longer than one packet. A name must have the same bytes at every edge, whatever it missed.

| option | outcome |
| --- | --- |
| Mend only the repeated tables | Not enough, by reading hls.js: the stream's own come 100 ms later and undo them |
| Filter the tables in our page | HLS would stay bit for bit the encoder's, but every other site's hls.js would stay dark. Not built |
| Leave the stream's tables out, and number our own by the segment | Right counters always, but it changes every ordinary feed's bytes. Not built |
| Fill a repeated table up to 16 packets, so that the counter comes round | It mends the counters and not the players. Not built |
| **Replace each table packet that is not a whole, simple table, and keep its counter** | Chosen. Ordinary feeds are unchanged, and the counters are the encoder's |

The price is that HLS carries other PAT and PMT packets than the encoder's for such feeds. Every other packet is the encoder's, and `live.ts` and the
outputs are untouched. A PMT must fit one packet, so it loses descriptors first, and past 33 streams, streams. With 20 languages all 20 are listed, and 10 keep their label.

**An edge that missed a segment's first frame** does not know its tables. A hash of them in each frame's marks would settle that for two bytes a frame. Instead
such an edge serves only parts in which no tables could change a byte, and lists the rest as gaps; no picture in them can be decoded anyway. My first
rule trusted any PID that had been seen before. The random test broke it at its sixth seed, with a PMT that moved back to an old PID.

The repeated table is a duplicate of the encoder's last packet, so it must be stuffed as that was. The random test found a case at seed 172. The standard allows only one
duplicate in a row, so tables that were last sent over 0.7 s ago are flagged as a discontinuity. The PAT may now have several sections.

## Starts

A recovery point was seen only as the first message of an SEI unit. The finder now walks all messages, through escapes and across packets, in H.264 and
HEVC. It also counts without parameter sets beside it, since the opening supplies those. x265 3.5's intra refresh writes no recovery point at all, only
parameter sets before a P picture, so its segments are still cut by time.

## Groups of over 12 s

Four faults lay behind one dark page. Each showed only when the one before was mended.

| fault | mend |
| --- | --- |
| A keyframe that came while segments were being cut by time opened none | It opens one at once |
| The page took any segment without a keyframe for intra refresh | The edge says which it is, and the page starts at the last real keyframe |
| The picture stood for 2.5 s in each group. I blamed the parts' numbering, but hls.js was trimming its buffer to 12 s, and the browser drops all that depends on a dropped keyframe | The buffer reaches back to the keyframe |
| After a whole segment, hls.js loads only independent parts. Marking just the next one as such made it worse | Each segment's first part is marked |

On the way two older faults of opening the page showed. hls.js sometimes loads a segment's first parts again and puts them after the rest, which moved the picture
by 0.6 s for the whole segment. To stop it forgetting parts gave no clear gain; the page now resets its converter. And the page could seek, and so break off the first load, between the moment
that a part was parsed and the moment that it was in the buffer.
With groups of 2 s, 42 openings were then in step after 0.2 to 0.5 s. The released page took as long in 26 of 28, and 0.6 and 1.7 s in the others.
With groups of 12.5 s, 14 openings took 0.2 to 3.9 s.
