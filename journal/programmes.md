# What a programme tells players, and the rest of the HLS rules

An independent check read the code against rfc8216bis and Apple's rules, and tried the watch page as a new operator would. No Apple player was at hand, then or now.

## BANDWIDTH

It was the peak of the last few seconds, so a player that came during a slate was told a 21st of what the match needed. Nothing in a slate's bytes says what will follow.

| option | outcome |
| --- | --- |
| Remember the highest rate | No help before the first match, which is when most viewers come |
| A key in the node's file | Right if it is set, but the default would stay wrong |
| A usual rate for the picture's size | A guess. The case's noise needs five times what such a rule gives |
| Always the limit of the level | Never too low, but 60 to 75 Mbps for an 8 Mbps feed in 1080p60, for good |
| **What the stream promises; else what 30 s of moving pictures have shown; else the level's limit** | Chosen. In the case it tells 4.96 and 1.08 Mbps, where 3.24 and 0.65 are needed |

Too high a figure costs quality, and too low a one stalls. So a viewer who comes during the slate of an encoder that promises nothing may stay on a lower rendition than
the line could carry. A quiet scene of over 30 s before a much busier one can still give too low a figure. The sequence headers are read by our own code, since biTStream
has only their constants, and GStreamer's and FFmpeg's parsers would bring those libraries into every node.

CODECS names one sound, though HLS asks for all. hls.js turns a rendition down if it lacks any codec in the list, so a feed with AAC and AC-3 would no longer play in Chromium.

## Feeds that stop, or whose stamps differ

A feed is judged only against the others, so a programme that pauses as a whole stays listed. Players keep the list, so the stopped feed's playlist must fail too. That would
end ffmpeg at a mere pause, so only the address in the programme's list fails. In one run the page stood for 2 s at a feed's death, and for 1 s at its return.

To shift one feed's stamps would need a shift on which all edges agree, and would change its pictures' packets. So a feed with other stamps is left out. A rendition that only
reaches the source later looks the same. At 0.4 and 0.9 s either way, the page changed renditions 16 times, and stood for about a second at most; at 2 s it stalled for good.

## The page

| fault | mend |
| --- | --- |
| A 404 before kick-off | The page of any feed in the edge's file is served, and waits |
| Screens with sound 400 to 600 ms apart | Each page measured the sound's lag itself, and a hole could count. Now the edge works it out from the frames. [Earlier](screens-in-step.md#sound-that-comes-late) we expected two edges to measure differently, but the time stamps are the same at both. After 10 restarts two pages were at most 3 ms apart, by their own reckoning |
| "Waiting" for a codec that it lacks | The edge names the codecs, and the page asks the browser |
| 7 s for a picture after its edge's restart | It need not wait for a playlist that is long enough for other players. With the first part, and a gap in place of a whole segment, it takes 1.0 to 1.8 s with groups of 1 s (10 restarts), and 0.7 to 2.5 s with groups of 2 s (5), mostly for the keyframe. Without the gap's own part in the list, hls.js waited for the whole segment: 1.5 to 2.4 s, and 2.7 to 4.4 s |
| The notice vanished while the edge was dead | A fresh player's jump to 0 had counted as movement |
| MP2 sound gave 5 to 15 pictures a second, which was found on the way | hls.js puts MPEG audio at the start of the part that brought it. The page puts it at its time stamp |

## The other rules

| rule | answer |
| --- | --- |
| An ended playlist ignores a blocking reload | Mended. Only a proxy that asks for it is still refused, since a twin may have more |
| Counters run on; segments start with a keyframe | [Mended](tables-for-players.md) |
| Renditions have one target duration | A warning. It follows from the groups, which the operator sets |
| Renditions have the same discontinuity numbers | Not mended. Each feed's are signed, and an edge that shifted them would differ from its twin. They differ only after one feed has had a break alone, which hls.js survived |
| A playlist gets a new part within a part target | With no input there is none. A feed alone stays a 200, since [a refusal ends ffmpeg](bugs/cut-off-edge-playlist.md) |
| HEVC only in fMP4; no interlaced video | Apple's rules, not HLS's. The first takes a second packager, and the second an encoder. The manual says so. Chromium played x264's interlaced pictures |
| One program in a segment | The other programs' packets stay, since the manual promises them and ffmpeg can pick one. hls.js played the first with pictures, of three |
| Rendition reports | They would make each feed's playlist depend on its programme and on how far each edge is with the others. They save one request at a change |
| The target never changes | [It rises](hls-cuts.md) only if groups grow, where any playlist breaks some rule |
| Byte ranges | HLS does not require them of parts that have their own names |

## Cost

On a loaded machine, in three alternating runs of each program, with made-up feeds of 60 pictures a second whose PMT is replaced. Describing a frame and replacing its tables happen on the viewers' own
thread, and making its opening on the source's.

| microseconds for a frame of | 600 bytes | 16 kB | 120 kB |
| --- | --- | --- | --- |
| preparing responses, before | 4.0 to 6.3 | 7.6 to 10.7 | 30 to 37 |
| now | 6.7 to 7.5 | 9.5 to 12.3 | 36 to 41 |
| the opening, before | 1.6 to 2.0 | 4.8 to 6.6 | 13 to 23 |
| now | 1.7 to 2.2 | 5.1 to 7.4 | 15 to 17 |

Under wrk with 50 connections, a request cost the edge this much, at 0.6 and 20 Mbps. The differences are within the spread of the runs, or about 1 µs.

| microseconds for | a playlist | a small part | a large part | `time` | a programme of one feed |
| --- | --- | --- | --- | --- | --- |
| before | 7.7 to 10.0 | 10.2 to 11.1 | 64 to 77 | 9.1 to 11.2 | 8.3 to 10.2 |
| now | 8.1 to 10.1 | 11.2 to 12.0 | 60 to 84 | 8.2 to 11.2 | 9.3 to 11.9 |

`bench/screens.mjs`, run once for each side by side, gave the same skew (0.1 ms, and 16.8 ms at p99). In step after an outage of 2 s took 0.4 to 1.3 s, against 0.3 to 1.0 s, in four each.
