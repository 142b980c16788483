# Legs, standbys and the lease, tried on real processes

An independent check by a model that wrote none of those changes. All figures are from real processes on one busy machine, on the lane's clock, and from one run each unless a number is given.

## What was run

- 232 mended scripts of `inputs`, `sound`, `sources` and `leads`, on 65f41d96: 210 passed. So did all 15 about upgrades, on a later build.
- About 50 runs of a planned set with two sources, up to two relays and three to six sites. Each picture's bytes, order and delay were compared with what was sent.
- Real ffmpeg, live and with `-re -c copy`.

| trial | what sites got |
| --- | --- |
| A hot leader dies, returns, and the other dies. Also with a lag of 300 ms, and with twins | every picture; the twins' datagrams were equal |
| The same with a backup encoder | a logged cut of 1.2 to 1.9 s, with a keyframe every second |
| An upgrade from 0.4.0 in two orders, the leader's death at three points of it, and relays and edges going back | every picture |
| A split in which the smaller side's input breaks | the larger side lost nothing. The smaller stalled, logged it, and played within 1 s of the heal |
| `take-lease`, then a restart of that source | pictures within 1 s; the restart cost 0.2 s |
| A standby that never starts; a lone survivor's restart with and without its disk | a restart cost up to 0.3 s beyond the time down |
| A held slate through a takeover | no picture of the match until `slate off`. The last picture before it compared unequal, which was taken for the slate's tables and not traced |
| All hosts restart, and one source stays down | pictures 4.5 s after the start, against 3.0 s with 0.4.0 |

## Mended

| fault | cause | rule | after |
| --- | --- | --- | --- |
| The smaller side of a split played 2 s or 8 s apart, after its input was held up for that long | A frame passed as on the line if the intake had dropped the one before | What cannot be placed ends coasting | It stalls |
| `ffmpeg -re -c copy` lost a piece of sound and an HLS segment. Lumps that begin with tables lost 11 frames in 18 s | The habit of waiting was learnt only by a loss, a PAT that counted on to 0 overrode it, and it lapsed every ten minutes | A frame waits for 1 s after three pictures have come together. A wait that was needed renews the habit | Nothing lost |
| A source that restarted as the leader died left 3.8 s dark | It voted before its clock had locked, and so had to wait out the longest term | It votes once it has the time, or that term is over | 1.8 s |
| A pipe's 3.9 s of skipped sound were no gap | The selector dropped the datagram that bore the count | The count is taken first | 184 frames logged |
| A looped clip was dark for 8 s after its sender's RTP count began afresh | Its pictures passed for another muxer's copies | A muxer whose counter and stamps run straight on is the same | Nothing lost |
| With one relay and a dead standby, the next match at other sites was dark | Edges without a right do not vote | An only relay keeps [a fence](lease.md) | It plays. With no relay it is still dark |

Two rules for lumps lost. Letting late tables play by themselves mended the script, but not ffmpeg, whose first pause can come before its sound.
Waiting only directly after a lump still lost that sound in both runs, probably since ffmpeg's last lump before a pause can be smaller. Hence the second of memory.

Fourteen scripts expected what the changelog has withdrawn: a seamless takeover of sound alone, a count where there is now a hole, no loss at a first late rest, or a restart on the same pictures. They now bound the new cost.

## Left

- `deaf-leader` failed once on 65f41d96, with 332 frames missed at one edge. It passed 19 times on later builds. The cause is not known.
- `everything-restarts` failed among 17 other scripts on six cores, and passed with fewer. `late-last-datagram-changes-frames` changed 1 frame of 43,200 once, before the rule for lumps, and none after it.
- One picture left outside 1.17 to 1.26 s in one of two runs of a cold survivor's restart. It was not traced.
- If every relay and edge loses its disk while the standby is down and the leader restarts, the set stalls and names `take-lease`. 0.4.0 played after 1.5 s.
- After all hosts restart, the estimated gap of a killed edge began at frame 51, though it had played to about frame 250. The report of that run was not read.
