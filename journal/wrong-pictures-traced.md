# Wrong pictures, traced

All figures are simulated. A world is *wrong* if it has any breach but `missed`, `slow_recovery` and `flooded`. Names in the tables are of `scenarios/found`, or of tests.

**Problem.** [The last entry](last-wrong-sources.md#left) left seven wrong answers about pictures, and an independent check brought two more that nobody had traced.
To find their relatives first, fresh `--any-options` worlds were run before any change. Of 300 `splits` from 91000000, 7 were wrong. Of 100 `takeover` and 100 `mixed` from 91001000, at 1 Mbps, 1 and none were.
Each cause was seen in a print of every frame that a source took in or signed.

## The rules

The rules were not measured alone, but for the world that each closed. Each of those worlds is wrong before and right after.

| rule | what was wrong | world |
| --- | --- | --- |
| A spare that has taken a departure's *time* contradicts the leader, as one that has taken its number does | The leader cut to a quicker leg and leapt over 11 pictures, five of which had spares. Edges played those, and then the leader's next frames too soon | `spares-overtake-a-quicker-leg`, 7700114 |
| A slate's picture that is skipped gets no number, and a skipped frame hands its `hole` on | 21 pictures of a slate that was never signed were logged in a gap | `unsigned-slate-counts-as-a-gap`, 7700149 |
| A new sender dates from the first of its bytes that the splicer passes on | A loan had overtaken its first pictures, so the leader missed the change, and kept making up for a lag of 315 ms that had ended. 256 frames left that much early | `cut-keeps-the-old-lag` |
| A takeover by a cut makes up for no lag | The standby had gone to a quicker leg while a slate was on air. 244 frames left 222 ms early | `lag-outlasts-a-slate` |
| An equal picture ends the verdict of another encoder | It did so only if the feed's frame was still held, which one that lags by 2.9 s is not. 87 frames were repeated | `placed-standby-passes-for-another` |
| A pair shows no lag if our input seems ahead and has begun afresh since | One picture of a loop of 12.8 s was found 10.9 s back, though the input lagged by 1.9 s. 30 frames were repeated | `loop-pairs-with-its-last-round` |
| A cold standby looks for the beacon's samples in its input under any stamps, for a second or half the latency, and waits 10 s if it finds one | New stamps hid a lag of 4 s, and 74 frames were repeated | `new-stamps-hide-a-lag` |
| No spare is signed if the leader's next frame names other bytes before it | Merged legs had gone over to another muxer. The standby held that next frame, and would have compared it 720 ms later | `spare-beside-a-new-muxer` |
| A hole at a new sender leaves the RTP count in doubt | Only a loss did, so a successor began 19 numbers short | `seam-hides-a-short-count` |
| A silence does not use up the second in which a sender's lead-in is judged | One packet came, and the tail of a picture a second later, which passed for a stream without video | `tail-after-a-silence-plays` |
| What comes together with any awaited tail is of that frame | That held only for another program's tail. Tables behind late sound left as a frame of their own | `held-tables-leave-alone` |
| An edge goes in steps to any count that leaps by over 30,000 within 30 s | It did so only within 0.5 s, and a takeover has a gap. Each of a successor's margins is capped, but three can add up. The world that once showed it is lost. An independent check then saw a jump of 40,219 on real processes, after a silence of 14.2 s, which the first bound of 10 s missed | `Cutter.NoLeapOfTheFeedsCount…` |
| A frame has no opening if sound comes in it before the source's very first tables | An output with `audio` believed those tables from the frame's start | `Selector.DoesNotStartThereEvenIfThose…` |

## The sweep

After six of the rules, 2 of 400 further `splits` from 91000300 were wrong: 91000620, which is `seam-hides-a-short-count`, and 91000380. The sweep below ran once, after all the rules, with `--any-options`.
The `takeover` and `mixed` worlds were at 1 Mbps. Each of its wrong worlds is wrong without these rules too. So 1.4% are wrong, where 1.6% were: the rules close their own causes, and the tail is long.

| kind | seeds | wrong | missed |
| --- | --- | --- | --- |
| `splits` | 300 from 91002000 | 4 | 25,337 |
| `takeover` | 100 from 91003000 | 1 | 118,456 |
| `mixed` | 100 from 91003000 | 2 | 1,139 |

None of the seven is mended. All are in `open.txt`.

| world | what happens |
| --- | --- |
| 91002214 | A loan runs on past the keyframe at which the leader cuts to a leg with other stamps, 73 ms slower. Nothing places that leg, and two pictures play twice. To skip as much of it as the loan lasted would close that. It was not tried |
| 91002240 | A leader of a scrambled loop restarts in a split, and goes on from number 1183, though it had signed 1189. Six frames play 1.3 s apart. It was not traced further |
| 91002060 | An edge that was stalled by a split resumes after 500 frames, and logs no gap. We guess that it is just one round of the loop, so that the stamps seem to run on |
| 91003000 | A restarted source gives its first pictures nearly one capture time, and about 19 leave early at each edge. It was not traced further |
| 91002115, 91003089, 91003097 | Early frames and gaps that are a few frames off, with few stamps; a dry edge that logs no stall, with sound alone. None was traced |

| 30 plain worlds from 91100000, at 1 Mbps | missed before; after | not played at the worst edges, before; after |
| --- | --- | --- |
| `mixed` | 0; 0 | 3,128; 3,068 |
| `takeover` | 321; 402 | 2,469; 2,504 |

"After" has that hour's other changes too. The 81 more are of 91100014 and 91100027, which miss just as many with those changes and without these rules.

## What failed, and wrong guesses

- **Every standby without an equal picture waits 10 s**, whatever its stamps. That closes the hidden lag outright. But `controls` was back after 12.2 s and `dark/standby-returns` after 8.2 s, where 2 s are promised.
- **It looks for the samples for a whole second.** `dark/standby-returns` then lost its first keyframe. Half the latency costs no frame.
- **Every new sender whose stamps skip leaves the count in doubt.** A pause of the encoder then cost a jump of 1,702 numbers, which a test rightly forbids.
- We first blamed the short count on a merge of two guesses. Neither was a guess.
- We took the failures of `lost-sound` at 1.2 s for a wait that was too short. With the null packets left out, ten such losses at the standby showed none.

## Left

| what | why it stays |
| --- | --- |
| Lost sound or null packets on raw UDP, in a split's first 2 s | Nothing ever shows a lost null packet, so no wait helps, and an HLS name can differ too. To withhold it, no pair on raw UDP could be hot, and every death of a leader would cost it over a second |
| A hidden lag at a latency under 2 s | A second of input is sure to hold a sample, and the standby may have had only half the latency. Closer samples would lengthen every beacon, which was not tried |
| Merged legs that go over to another muxer as the sources lose touch | Three equal datagrams make a leg trusted, and two muxers can share as many. A longer proof would leave lossy legs unmended at their start. It was not tried |
| The padded stop, and `pause-beside-a-loss` | As [before](last-wrong-sources.md#left). Neither was tried |
| The language, with a source of 0.4.0 | That source flags nothing. Upgrade the sources first |
| `splits` 91000380 | The `hole` is signed with one frame, and an edge that was cut off never gets it. Its gap has 194 of 201 pictures, and the checker's false gaps follow from that |
| `splits` 91000059 | A whole picture plays, and the other program's rest is held up for good. That is one of [the limits](../docs/limits.md), and the checker calls it `partial` |
| `splits` 91000112 | One scrambled frame left 13.6 ms early, 0.25 s after a cut to another leg. Four frames there have one capture time, and why was not traced |

## The release's sweep

It ran once, after the last change to the protocol, and [the results](../docs/results.md#hard-worlds) have its counts. None of its seven wrong worlds was traced or mended. All are in `open.txt`, with seeds from 93000002.
