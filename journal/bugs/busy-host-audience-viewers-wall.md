# Tests of players, the watch page and the wall blamed the product for a busy host

**Found by** CI, on a host that took 16% of the processors' time. Two tests of players failed with 29 and 19 frames in their last two seconds, where they want more than 30.
We then ran these modules beside a program that takes the processors as a host does. We traced no failure to the product.

| test | how it showed | cause | now |
| --- | --- | --- | --- |
| `Players`, each with a browser | 14 and 17 frames, in 2 of 7, with all processors stalled 55% of the time | Chromium's playback stands still with the machine, and does not make the time up | The player is watched until it has shown the frames. It may overrun only by the time for which an idle timer saw a processor stand still |
| `viewers.Screens` | never in step, under the same stalls | The page gains a quarter at most, so it cannot make up for stalls of more than a fifth of the time | After 20 s with more than that, the step alone is not judged, and the test says so. Both screens must still play, in the right rendition |
| `viewers.Codecs` | no three good seconds in 60 | The edge skips frames, which spoils most groups | The same limit. Some pictures must still come |
| `wall.live` | no line "rome missed" | Another edge missed a frame within 3 s of the freeze, so the wall rightly told both in one line | That line will do, if it gives rome's own count |
| `wall.Guide` | 20 frames "woke too late" in a stall of 222 ms; 2 of 2 runs with stalls of about 200 ms | An earlier stall had held the encoder up, and crowded the deadlines. The judge allowed for that, but SRT hands such frames to the source 120 ms later | `judge-gaps` is told the input's latency |

By reading, we also found that the packager was given nine seconds whatever it had written, and now wait for its fourth segment. The players' clip is twice as long, so that a slow browser cannot outlast it.
The watch page's tests end after 240 s of the machine's running, not of the clock.

**They still fail** when the fault is the product's. We froze the players' edges for 12 s, froze the edge under `Codecs`, and gave the two edges of `Screens` delays that were 200 ms apart. Each failed.

**Cost.** A host that stalls lets a slower recovery pass, by as much as it stalled. For that the witness counts the stalls of 7 ms or more on any processor, though the browser ran on only some.
The fifth of the time is the mean of the processors. We first took every lateness of any, and an independent check showed that 32 processors pass that on an ordinary day.

**Wrong guesses.** Stalls of single processors for a quarter of the time, and of all for 200 ms now and then, failed no test of a player. It takes about half of the time.

## A race in hls.js, which is still open for viewers

With stalls of about 400 ms, the test of a gap, a takeover and a restart sometimes never played again: in 4 of 18 runs with the player's log on. A player that is behind loads several parts at once.
If its worker answers for one after the next has proved a gap, hls.js 1.7.5 goes from `FRAG_LOADING_WAITING_RETRY` to `PARSING` and stays there, though the playlist goes on.
The tests, and `bench/failover.py` with them, now run it without its worker, and 28 of 28 runs passed under the same stalls. We did not try whether an edge could list a gap so as to avoid the race.
By our reading the watch page gets out of it, as it starts hls.js afresh after 4 s without media.
