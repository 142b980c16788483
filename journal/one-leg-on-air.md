# One leg on air, and a cut to any other

All figures are simulated, unless a script is named.

## The problem

`LegChooser` and `LegTimes` tried to make any two legs of one encoder seamless. They placed a leg by its pictures, restamped another muxer's, held a quicker leg back, and crept towards its
times. After three rounds of mending, an independent check still found repeated, reordered and mistimed pictures, mostly in worlds with a far leg or a second muxer.

## Options

| option | result |
| --- | --- |
| Leap to a quicker leg, on top of `LegTimes` | In that check it mended three repeats, but `mixed` missed 3,504 frames for 1,099, and had more early ones |
| Cut to far legs, on top of `LegChooser` | In that check, 31 wrong of 700 became 29 |
| Merge with no line of time, so that times follow whichever leg is first | A quicker leg's return would bunch up to 150 ms of frames. Not built |
| Go back to an earlier leg only after 10 s | It needs no placing at all, but changes the manual's 2 s. It is used only after a cut to a leg that may have leapt ahead |
| **Merge equal datagrams within 150 ms, and otherwise cut at a keyframe that has not aired** | Below |

`LegSelector` has two reasons to leave a leg. `AiredPictures` has three tests, each of which can only refuse a picture. `LegMerge` kept its rules for raw UDP, and `LaneTime` keeps only a measured skew.
The ledger's `join` went too.

## Results

Small worlds have one edge a region and 1 Mbps. "After" has the changes to the framer, the lease and the standby too, so only the rows with one source show this change nearly alone.

| worlds with legs | wrong | missed | not played | of those, in cuts |
| --- | --- | --- | --- | --- |
| 102 small `mixed --any-options` from 72300000, tuned on | 4, 2 | at most 2,620, 1,469 | | 4,616 |
| 135 from 72400000, at their first run | 8, 3 | 1,061, 1,253 | 60,777, 66,082 | 3,711 |
| the same, after mending those three | 8, 0 | 1,061, 1,362 | 60,777, 66,250 | 3,767 |
| 79 small `takeover --any-options` from 72301000 | 9, 5 | 4,730, **7,458** | 23,367, **42,827** | 9,818 |
| 63 that the independent check had kept | 46, 5 | 2,624, 1,493 | 9,441, **18,584** | 4,600 |
| 20 of `tests/cases/open.txt`, at full size | 10, 2 | | | 6,623 |
| 30 small plain `mixed`, which have no legs | 0, 0 | 0, 0 | 837, 837 | 0 |

The first, fourth and fifth rows were measured before the last mends. Of the worlds that stay wrong, those that were traced have no change of leg near the breach: they are losses in loops or in sound alone,
loans, a paused slate, and a lagging standby with another encoder. The five of `takeover` and the two of `open.txt` were not traced.

## Wrong guesses

- **A hole of unknown size is enough at a cut.** Scripts then showed reports of 0 missed frames after a leap over 45. The new leg's own pictures give a sure lower bound, which is now logged as a gap.
- **A picture's first bytes place a leg.** A test card and its recoloured copy began alike, so a slate was placed in the match and 29 frames were billed. Only a whole picture places a leg now.
- **Any two merged legs can be measured against each other.** With the quickest of three away, the line moved 15 ms later, and its return was early. There is one reference again.
- **One sample of a skew can be believed.** From a burst it made the next frames early. Waiting for three then made frames late just after a restart, so skews now outlast an encoder's restart.
- **Whatever aired within 11 s is a repeat.** A looped slate on a socket was dark for 6.5 s when it was needed twice, and a reconnection in a looped feed for 11 s. A sender's own loop, and a picture that
  comes just one round later, now pass. So does a pipe's next writer.
- **A second leg may add datagrams from before the first.** In mid-stream that replayed 25 pictures. It may only at an encoder's opening.
- **An equal datagram proves one stream.** In a still without stamps they recur, and a raw leg was tied three pictures off. Raw legs with such pictures are not merged.
- **A keyframe is known again by the framer.** After a cut it had no tables, and so missed a keyframe without the random access flag. The selector now names the codec.

## What it costs

A failover waits for a keyframe, and a far leg fills no holes. A clip that a new sender plays again within 11 s is skipped: in a script that was 8.5 s of darkness, where it used to play.
Without pictures, a change of leg costs 10 s of sound.
