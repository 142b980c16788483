# Adverts, languages and captions in HLS

## The problem

A feed with a cue every 10 s, four languages and captions gave playlists with no tag for any of them, and `watch` had no control. An OTT taker would have put a packager behind the edge, and lost the same bytes at every edge.

## Cues

A tag is made from its cue and its segment alone, so the source signs nothing new. HLS would have a break's end share its start's ID and date. An edge that started in between knows neither, so each cue has its own ID.
A first design dropped a tag with its segment. But a playlist lasts about 6 s, and a cue can come further ahead of its break than that, so tags now stay until their time has passed.

## Languages

Tried with hls.js 1.7.5 in Chromium, on a feed whose muxer, ffmpeg, sends sound in lumps, as it does by default.

| design | in 20 s on another language |
| --- | --- |
| renditions with parts, at low latency | `Found no media` for parts without sound, which hls.js then treats as gaps. Four of five looks had errors, and one found silence. With `-pes_payload_size 0` it passed the test, which hid this at first |
| **renditions of whole segments** | Stalls just after the change of language, and then no error. 2.7 s behind the playlist's end |

So `main.m3u8` is ordinary HLS, and `live.m3u8` is as it was. `watch` needs low latency, and needs no rendition: every part holds all languages, so its loader hides the others' PIDs from hls.js.

## Captions

The wrong guess was that hls.js shows them once they are declared. At low latency it resets its parser at each part, and it hands a caption over only when it has read that one's end. `watch` works round both, through fields that are not public. The case in `tests/cases/viewers` fails if a new hls.js moves them.

## Cost

Packaging and describing a made-up feed with three languages, 20 s, three runs each on a busy 32-core machine. The second playlist's text is not counted.

| feed | before | after |
| --- | --- | --- |
| 8 Mbps | 0.056 to 0.062% of a core | 0.081 to 0.084% |
| 60 Mbps | 0.44 to 0.47% | 0.47 to 0.51% |

Nothing was tried in Safari, with Apple's validator, or with a real advert inserter.
