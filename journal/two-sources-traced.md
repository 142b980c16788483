# Two sources' wrong answers, traced a second time

Figures are simulated unless they say otherwise.

## The problem

After [the first round](two-sources-by-kind.md), 53 of the worlds `splits --any-options` 9600001 to 9600300 still gave a wrong answer at 41de2551. We shrank about fifty of those and of the
open list, and printed each frame as it came in, was signed and was played. A third were of one source's input. Each rule below was checked on its own shrunk worlds.

| cause | worlds | rule |
| --- | --- | --- |
| A loan's times counted on from the last common packet. If that had been held up, borrowed frames were 10 to 20 ms early, and so was the smoothing after them | 9600097, 9600133, 9600253 | The median lag over 0.7 s of pictures, measured as a loan begins |
| A slate was lent, and signed as the match | 9400076, 9600001 | A slate is not lent, and is forgotten as it ends |
| Hidden losses were counted in two places, and each left one to the other | 9200274: 131 pictures unlogged | Only the publisher counts them |
| A standby that lagged was paired a round of a loop ahead | 9600266: 5 s dark | The nearest round wins from either side |
| An edge behind a lagging source took a loop's next round for a repeat | 59: 19 s dark | The signed positions say how far ahead it may be |
| A standby whose own input went back thought that the leader had lost those frames | 9600168: 30 repeats | More bytes show a loss only without a discontinuity |
| A source that restarted in a split had no stamps to keep a scrambled feed's times by | 9600149: 458 ms apart | It goes by the ledger's stamp, which is the PCR there |
| An RTP count moved by less than a margin, after a follower had taken it over | 9600118, 9600235 | Small moves begin 3 s after the other source was last heard |
| A slate's head start was lost when it followed a broken picture | 9600113, 9600160, 9600270 | It is added as the count is committed |
| A late beacon hid how far ahead the other source was | 9400068 | That lead falls only slowly |
| A loss just as the lender lapsed got no margin | lagging 8100080 | A lapse counts as giving up on a loan |
| Nodes told a new leader only of their oldest epoch's count | lagging 8100084 | They tell of any that is ahead |
| Parted sources timed a loop's seam a few ticks apart, so a copy seemed to be later | 9700031: one repeat | An equal picture at nearly the same position is a copy |

## Together

**On fresh worlds the gain is small**, since nearly every failure has a cause of its own. These are `splits --any-options` 9700001 to 9700150, without the last rule or this round's mends of one source's input and of HLS.

| worlds with | 41de2551 | after |
| --- | --- | --- |
| a wrong or partial frame | 2 | 1 |
| a repeat or reorder | 4 | 4 |
| an early or late frame | 6 | 5 |
| `skew` | 6 | 3, and 1 more with only `skew_in_hold_up` |
| an unlogged skip | 9 | 7 |
| a shared RTP number | 6 | 6 |
| other bytes under one HLS name | 5 | 4 |
| a segment with two numbers | 21 | 21 |
| any wrong answer | 40 | 39 |
| frames missed | 11,612 | 11,844 |

Some of the fall in `skew` may be the judge's. The shared number in 9700066 is new, perhaps since a source's several margins now add up to the standby's one.

## What lost

- **Measuring the lag five times a second** ([the patch](trials/lag-by-looks.patch)). It mended the same worlds, but is stale for 0.6 s after a leg changes, and needs a rule for a lender's restart.
- **Giving a frame that is signed again its twin's capture time** ([the patch](trials/times-of-twins.patch)). It gained nothing in 15 made-up worlds, probably since a standby passes on every twin that it holds.

## The judge

- `no_stall` and `no_resume` went by the middle edge's deadlines. An edge behind a lagging source was then called dry while it played. They now go by its own outputs.
- A hold-up adds to the delay that a feed has, as the encoder's stutter does. The judge allowed only the greater of the two.
- While one of two encoders was stopped, the other's pictures counted as skipped (`takeover` 9200074).
- Two kinds of skew are [limits](what-cannot-be-known.md#what-no-parted-source-can-know), and are breaches under their own names. `skew_in_split` now takes in a split in which one source dies, and `skew_in_hold_up` is new.

## The audit's seed 708

Two real runs had four cores of a busy machine, so the audit's own encoder and SRT caller stalled for up to 1.6 s.

- **No edge went back to a lower epoch.** The recorder dated a line by its reading if that was 0.9 s late, and the next by its own date, so they changed places. With that mended, the second run had none.
- **Skew** was at most 341 ms, and then 54 ms. Where we read the logs, a burst had reached the two sources at different times, and edges played different sources' copies. One frame was late in its host's stall. The 821 ms did not come again, nor in 36 simulations of a stutter with both sources failing.
- Both runs broke other promises. In the second, the input was held for 1.1 s inside a frame, which came out in two pieces.

## What that left

| world | cause | to try |
| --- | --- | --- |
| 9600213 | A source that restarts in a split begins with its slate, and then plays the match by its own times, 69 ms off | Asking the stamps again as the slate ends left 41 ms, since no frame may be earlier than the slate's last. It must wait for a later keyframe too |
| 9600205 | A restarted source does not smooth its first frames, so 18 are up to 32 ms late | Skip them if it is parted |
| 9600285 | The first of two programs goes back just as the leader fails. The standby takes that for a lag, and skips 9 frames with no gap | A step back that the legs have passed is the stream's own |
| lagging 8100051 | A hidden loss at the leader. The standby has the pictures, but has just lost a later one, and so does not take over | Count its own loss by the feed's times |
| 9400159 | Edges come to a lower RTP count at a healing, and the old leader's last word is not passed on, since the new count has overtaken it | Compare with the count one latency ago |
| 9700007 | The splicer waits 0.5 s at a break, and its own input then brings 11 pictures again | |
| 9700112 | A source restarts in a split, and its side falls 2.7 s behind. At the healing edges leap over 141 pictures with no gap | Bound the gap by the encoder's stamps too |
| lagging 8100004 | A loss of sound alone shows three frames later, by when a part has its name | |
| 9600021 and others | A source that restarts in a split cannot be placed, so its side's segments have other numbers and names | None; it is a limit |

## The third tracing

Each rule was checked on its shrunk world, which is now in `scenarios/splits`, and on the whole one.

| world | rule | before | after |
| --- | --- | --- | --- |
| 9600213 | A source that has led only with its slate asks the stamps when the match comes, and skips to a keyframe that is later than the slate | 266 frames 69 ms apart | None. The wait can be a group of pictures |
| 9600205 | A restarted source's first frames are smoothed in hindsight. Skipping them was no way, since such a source cannot know that it has a peer | 18 frames apart | 7 |
| the same | A scrambled field's PCR was guessed from a count of packets, which overshoots at a variable rate, and the smoothing remembered that for 4 s. It goes by a count of pictures | 7 apart, 34 late | None |
| 9600285 | A step back that has passed the legs, to a picture that recurs in other bytes, is the stream's own | 9 unlogged | None, and none missed |
| lagging 8100051 | A standby mends a loss that the leader has not marked, whatever it has lately lost itself. That takes in the fix by the feed's times | 4 unlogged | None, and none missed |
| 9400159 | Nodes compare two epochs' counts at one time | 47 frames with shared numbers | 35, which were signed before the healing |
| the same | An edge that comes to a lower count after a long gap shifts by at least a second's numbers | 35 | None |
| 9700112 | The encoder's stamps bound a gap too | 141 unlogged | None |
| 9700007 | The splicer gave up in mid-picture, and forgot what had been lent. It now remembers until a picture places its input, and lets a backlog come in first | 11 repeats | None, but one part differed |
| the same | A part in which the epoch and the bytes change gets a name of its own | 1 part | None |
| 9700066 | **This was the second tracing's own regression.** Seven of the source's margins added up to the standby's one. A source now leaves at most three unheard | 95 frames with shared numbers | None |
| lagging 8100004 | A parted leader on raw UDP numbers a frame only when the next sound has shown its counter, or after 300 ms | 3 frames with shared numbers, 1 part | None |

`twin-tables-unseat-leader` has [the earlier trial's](trials/look-for-lenders-at-once.patch) rule.

Of `splits --any-options` 9700001 to 9700100, 25 now have a wrong answer, from 32, and 6,026 frames are missed, from 7,296. That takes in this round's mends of inputs, HLS and relays.
None repeats, reorders or breaks a frame, where 5 did. But 9700053 and 9700080 newly share RTP numbers, and 9700079 has a false gap and a part that differs. Those are not traced, but their shrunk worlds fail without these rules too (9700080 in 4 of 16 draws, and 6 with them).

### The judge, after an independent check

Three of the changes above were too wide. A hold-up now adds only to the delay with which that leg was playing. A cut counts as a split only if it lasts for a takeover.
`skew_in_hold_up` needs a frame that no other leg of that source brought in time, and between sources in touch it is an open bug.

### The wait for sound

These are lagging `splits` 8100001 to 8100040, all with sound. The two pairs are of different builds.

| where it waits | worlds with a wrong answer, without and with | frames missed |
| --- | --- | --- |
| In the splicer, which tells of a loss before each held datagram ([the patch](trials/hold-datagrams-for-sound.patch)) | 4 and 10; six had partial frames | 3,095 and 3,095 |
| In the numberer, which was kept | 5 and 4 | 4,455 and 4,429 |

Holding only the frames without sound left one frame wrong. The wait takes up to 300 ms from repairs for as long as the other source is silent.
Sound that comes more seldom is an open bug. To try: a source that signs an unchecked frame leaves a margin and takes names of its own, at the cost of merging in such a split.

We tried that by marking every such frame as incomplete ([the patch](trials/mark-unchecked-sound.patch)), at a latency of 900 ms, where no source waits.
`scenarios/splits/lost-sound.toml` then failed in none of 8 draws, from 6. But it lost in the 21 lagging `splits` on raw UDP that both builds finished (8100001 to 8100020, and 8100022).

| | without | with |
| --- | --- | --- |
| worlds with a shared RTP number | 2 | 3 |
| with other bytes under one HLS name | 1 | 0 |
| with a segment's number going back | 0 | 1 |
| frames missed | 858 | 892 |

Probably that is since the ledger takes no incomplete picture for a landmark, and since the count moves at every such frame.

Two narrower forms followed, in the same worlds.

| form | `lost-sound` fails in | shared RTP number | other bytes under one name | frames missed | why it lost |
| --- | --- | --- | --- | --- | --- |
| [One margin for a run of such frames](trials/one-margin-for-sound.patch), which only the marker sees | 8 of 8 | 1 | 1 | 862 | In 5 worlds, one epoch gave a picture two RTP numbers, probably the leader's and its spare's |
| [One margin, in an epoch of its own](trials/margin-and-epoch-for-sound.patch), and parts named by their bytes | none | 2 | 0 | 870 | A flawless input's sequence jumps when either source dies |

We measured that jump with real processes, at the default latency, with ffmpeg's AAC at 48 kbps on raw UDP. It was 779 numbers when the leader died, and 100 when the standby did. Without the patch there is none.
Receivers would count a false loss at each such failure, which [the manual](../docs/redundancy.md#two-hosts-at-a-site) rules out. Left to try: the names alone, which would mend HLS and move no number.

**The names alone were kept.** Such a frame is signed with `sound_may_differ`, and an edge names its part by a hash of the part's bytes. Two sides that lost nothing still agree.
The wider worlds are lagging `splits` 8100001 to 8100022, all set to raw UDP, a tone and 900 ms.

| | without | with |
| --- | --- | --- |
| draws of `lost-sound` with other bytes under one HLS name | 6 of 8 | none |
| with a shared RTP number | 6 | 6 |
| wider worlds with other bytes under one HLS name | 1 | none |
| with a shared RTP number; a segment with two numbers | 2; 2 | 2; 2 |
| frames missed there | 874 | 906 |

The rule holds back no frame, so we take the missed frames for chance, since the mark changes packets' sizes. We did not trace them. It costs those parts their preload hint, which bears the plain name.
The RTP number stays open, with no fix left to try. A source cannot tell a dead peer from a parted one, and every margin that keeps two sides apart shows receivers a false loss when a source dies.

### The audit's frame in two pieces

The records show 18 full datagrams, which the source took for a whole picture, and one more 1.1 s later. To wait for that would have missed the deadline.
To skip the frame would cost a whole picture at one mere pause in seven, and [marking it](one-source-by-kind.md#a-frames-last-datagram-comes-late) had been tried.
So it is [a limit](../docs/limits.md#what-an-input-cannot-show).

## Left

A source that restarts in a split cannot be placed, so its side's segments have other numbers, under other names (9600021, 9600213, 9700112).

The check showed one more, which builds without these rules have too: lagging 8100037 with `feed.tone=true`, in about half of its draws. A source takes over from one that lags by 1.5 s, and signs
33 frames that are older than that one's last, all at one time. The judge then finds frames 16 ms early. `first_to_send` now passes over them.
The shrunk world, `older-than-leader`, has early frames in none of 8 draws, from 5, and misses 1,340 frames, from 1,292. Of lagging 8100001 to 8100040 none has, from 1, and 4,350 are missed, from 4,340.
The 1,360 more missed frames of the second pair above are in that world and 8100009. Probably chance gave the lead to the lossier input at the healing.
