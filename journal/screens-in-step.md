# Screens in step

Sites were 2 ms apart, and two hls.js players on them 190 to 250 ms, since each stays wherever it started. Now an edge says which date is due
(`time`), and `web/watch/in-step.js` seeks, waits or changes speed until that picture is shown (4c4ad71).

`bench/screens.mjs` runs a source, two edges and two headless Chromium browsers, one behind a 30 ms round trip and one behind the nginx
example. The feed is live x264 at 180p60 with B-frames and AAC. Each picture bears its number, and times are the browser's own, with
no real screen. The machine was busy, so a third of the pictures went unread. One run of 30 s for each column:

| | ffmpeg's usual muxing | `-pes_payload_size 0` | keyframes 2 s apart |
| --- | --- | --- | --- |
| skew, median and p99 | 0.1, 16.8 ms | 0.1, 16.8 ms | 0.1, 16.8 ms |
| behind the deadline | 495 ms | 500 ms | 493 ms |
| in step after opening | 1.7 and 0.9 s | 1.3 and 1.2 s | 2.9 and 0.9 s |
| after a datagram is lost before the source | 0.8 and 0.7 s | 0.3 and 1.2 s | 0.5 s |
| after 2 s without the viewer's line | 0.2 s | 0.5 s | 0.6 s |
| after a change of edge | at once | at once | at once |
| after 2 s without the edge | 1.2 s | 1.6 s | **3.8 s** |

The last was a miss, which we put down to an edge that lists nothing until it has a whole new segment; see [A gap](#a-gap). In an earlier run one browser
took 4.5 s after a lost datagram; 28 more losses did not show it again. Firefox 153 against Chromium gave a median of 5 ms and a p99 of 24 to
27 ms. Safari and phones were not tried.

An hour with sound, 2% loss between the nodes and a viewer's date a week out gave a median of 0.1 ms and a p99 of 33.4 ms. The two were 498 and
515 ms behind in the first 10 s, and 505 and 521 ms in the last. They paused for over 100 ms five and three times, on a machine whose load reached
120 on 32 cores, so the cause is unknown. That run came before the mean of eight readings, below.

With 2% loss on the viewers' own TCP, 90 s had five and one pauses of over 100 ms, and a p99 of 67 ms. A part is there about 190 ms before
it is needed, and a lost request costs 200.

## Sound that comes late

The first run stalled twice a second. ffmpeg gathers up to 350 ms of sound before it sends any, and Chromium stops when it has under 110 ms.

| option | outcome |
| --- | --- |
| A delay of 900 ms for all | It plays, but every feed pays for some encoders' habit |
| Each edge adds the lag that it measures | Not built. Two edges would measure differently, and their screens would differ by that |
| A muted screen leaves the sound out, and one with sound waits for it | Chosen. Muted screens stay at 500 ms. With sound, ffmpeg's usual muxing was 270 ms later, unless the operator raises the delay for all |

At first a muted screen kept the sound until that came late, so that unmuting was seamless. The benchmark now says what happened around
each pause, and in its first ten minutes both screens stood for 0.8 s at once: the sound had been late once, and both had reopened without it.
A muted screen now never loads the sound, and it is unmuting that reopens it.

hls.js has no setting to leave sound out, so the module takes it out of three of its events. That was tried with 1.7.5 only.

## A gap

After a gap hls.js waited for the next whole segment, so a lost datagram froze the picture for up to 1.8 s. The module now seeks to the
next keyframe as soon as the playlist lists it. In 28 losses with keyframes 1 s apart, the picture stood for 0.2 to 1.0 s, from the start
of the harmed part to the keyframe. Where hls.js fills a small hole, it moves the next picture back by the hole's length. Taking that
picture's time at its word left the screen 180 ms off for a segment.

The edge's playlist was not what made its outage slow. hls.js's own log showed that once it has met a part that is a gap, it loads nothing
after a seek, or asks for the gap again, until the module reopens it 4 s later. With keyframes 2 s apart, and the edge frozen for 2 s:

| after the seek | seconds until in step |
| --- | --- |
| nothing | 0.6 to 5.0; 7 of 10 over 3 |
| `stopLoad()` and `startLoad()` | worse, 8 of 10 over 3: hls.js then waits a segment's time for the next playlist |
| **only the stream controller is started again** | 0.3 to 2.2 in 38 outages |

That is not in hls.js's public interface. With 1 s keyframes it takes 0.2 to 0.9 s (12 outages); after a lost datagram and with 2 s keyframes,
0.3 to 2.0 s (10).

Opening a page took up to 3.2 s with 2 s keyframes. I first blamed a seek that hls.js makes by itself, and seeking again after it seemed to help:
1.3 to 2.7 s. But hls.js loads the parts that are already there in a row, and reports only the last as parsed. The module took dates from a
segment's first part alone, so it had none until the next segment. It now takes them from the row: 0.5 to 1.3 s in 16 openings (8bc3e75).

## Pauses in a long run

The benchmark now lists what happened around each pause. `nice` did not shield it from this machine's other work, since Linux shares processors
by session first; real-time priority did.

| pause | cause | outcome |
| --- | --- | --- |
| Both screens, 0.8 s | Ours: the sound was late once | See [above](#sound-that-comes-late) |
| The screen behind nginx, for up to 3 s, twice in about 40 screen-minutes | Ours: a request failed, probably as nginx ended the connection after its 1,000th. Then sound first turned up in a segment's second part, so hls.js sent the pictures' header again, and the browser dropped all up to the next keyframe | The example keeps connections, the first retry comes after 20 ms, and a repeated header is left out |
| 100 to 500 ms, with pictures shown meanwhile, or the page's timers or the encoder stopped too | The machine's | |
| One screen, 0.3 s, at ordinary priority | Not found | |

With those mended (8bc3e75), two runs went side by side for 45 and 44 minutes, at real-time priority, with B-frames, sound in the feed, muted screens,
2% loss between the nodes and a wrong date. Skew was 0.0 and 0.1 ms at the median, and 16.7 ms at p99. They began 504 and 492 ms behind, and ended 495 and
487. No screen stalled. In each run one page went unread for 117 ms, while the browser showed all six pictures of that time. A whole hour was not run.

Firefox's `currentTime` moves in steps, which kept the speed 3% off on average. A mean of eight readings brought that to 0.6%.

## Tokens and the cache

| option | outcome |
| --- | --- |
| One signed token for all viewers of a match | It works, but nothing makes a customer round the time |
| Playlists name parts by addresses that need no token | Not built. Each viewer's five playlists a second would still reach the edge |
| The proxy asks `access` for each token, remembers the answer for 10 s, and leaves the token out of its key | Chosen. A CDN can also check the HMAC itself |

This showed that the test of nginx's cache had never started at the edge that lacked the part. When it did, nginx 1.22 kept the first
edge's `no-store` in mind, and did not cache the second edge's answer. Refusals now bear an `X-Accel-Expires` in the past.
