# Either source will do

All figures are simulated unless they say otherwise.

## The problem

A relay's failure costs nothing, because no node has to notice it. A source's had to be noticed and voted on, and one that half failed
was not noticed at all. In `either-source` a thin line, a starved host and deaths cost 9.7% of all frames at `f0c82e3`, with a sound standby
beside the leader. Where the lead did pass, the wait left too little time on long paths: `found/takeover-far` kept its promises in 1 of
16 seeds, and `found/takeover-cut` in none.

## Options

1. **The cheap cure** (`4c896c7`). Nodes say how much of the feed they lack, and the follower leads when every relay lacks 260 ms of it.
2. **One stream that both sources make**, symbol for symbol, so that halves of a frame combine. Weighed on paper. Capture times, seals
   and sequence numbers would all have to agree without talking, and one unseen loss at either input would make parity decode to garbage
   and get honest relays blamed. Two sources cannot agree on a change of the line from stamps to times across a link that has just failed.
3. **Symbols addressed by frame and index**, with the seal outside the parity. Weighed on paper. It replaces the one sequence that orders,
   parity and the cache rest on, and saves only the bytes of the frames that are half there when a source fails.
4. **A second, full stream** that nodes ask for by time. Weighed on paper. A node would have to tell a backup which frames it lacks, in
   a second kind of report, or get a round trip's worth of frames for each hole.
5. **A second, sparse stream** (`3b7fcac`). The follower signs a *spare* for each frame that has not reached it from the leader, under the
   leader's epoch and number. The stream is empty while nothing fails. Orders, repair and the ladder treat it as any other, and playout,
   logs and records see one name for a picture.

| | `f0c82e3` | the cheap cure, `4c896c7` | first spares, `3b7fcac` | spares, `983748d` |
| --- | --- | --- | --- | --- |
| `either-source`, missed per million | 97,000 | 846 (16 seeds) | 341 (48) | 0 (100) |
| the same at 400 ms | 113,000 | 28,135 (16) | 5,299 (48) | 13.6 (32) |
| `found/takeover-far`, seeds kept | 1 of 16 | 9 of 100 | 76 | 97 and 98, in two sweeps |
| `found/takeover-cut` | 0 of 16 | 0 of 100 | 71 | 100 |

The last column includes the planner of `a933735`. There a relay that has no time for a round of repair after asking draws from the other
source all the time, which alone took `takeover-far` from 33 of 40 seeds to 59 of 60. Of the random `ailing` worlds 1001 to 1200 with plain lines, 179 keep every promise at `72e7dee`; the other 21 only miss frames, and were not traced.
What is still missed at 400 ms comes in the second after a takeover, while relays keep the throttled source as their main supplier.

On real processes, with one edge a region for the first 72 s, no frame was missed (one run on a busy machine, just before `602522e`).

Option 5 is kept, and the cheap cure stays for two encoders. Fetching a whole frame again proved enough, so halves are not combined.
The follower signs only what is overdue, so it is not true that both sources publish all the time; at 400 ms a spare leaves about 25 ms
after the leader's copy would have passed through it.

## How a follower knows the leader's names

Each beacon, and each epoch's start, bears a *landmark*: one frame's number, capture time, size and hash, and a hash of its RTP and HLS
counts. The follower finds that frame in its own input and counts on from it. Its capture times are its own, moved by the median
difference at the last ten landmarks. It needs none of the leader's frames, and no lock, once 2 s have passed since its first. Sooner than that its capture times were up to 21 ms from the leader's
(`takeover` 902285 at `983748d`).

The first version went by frames that it had received. A source that had just given way to a leader whose large packets were lost then had
no place to count from (`ailing` 7).

A name must keep one picture and one set of numbers:

- The follower stops at any break or pause in its own input, until a landmark shows that its counts are the leader's.
- A leader whose input breaks while the follower is out of touch opens an epoch just above its own. That unseats no successor.
- A follower whose spares the leader contradicts, by other bytes, other numbers or later times, takes the lead at once. In the audit, on real
  processes, a leader that thawed after 0.6 s counted one frame more, and edges played a picture twice. They now refuse that too.

Leaving numbers for the hole in place of a new epoch was tried. It logged gaps for pictures that a stopped encoder never made, and could
not keep RTP counts equal: 5 of `splits` 1 to 200 had two RTP headers for one name.

## When to sign

A needless spare costs bytes on every line below it, and a late one costs the frame.

| wait, after the leader's copy could first have come | what happened |
| --- | --- |
| a 16th of the latency if under half of the feed is coming in, or else a quarter | In 28 ms of jitter 13 to 25% of frames were signed twice. `takeover` 1 to 377 with real lines missed 9,028 frames, against 4,711 in 365 worlds before |
| and more for each run that proved needless | A stalling leader taught it to wait. At 400 ms the worst edge of a small `either-source` missed 18 to 229 frames in six seeds |
| the same, only out of slack | 0 in those six, but slow to learn: 159 spares in `takeover` 19 |
| a fixed quarter of the slack | 135 there, but `found/crowded-takeover` fell from 24 of 24 seeds to 13 |
| twice the mean jitter, up to a quarter of the slack | 24 of 24 again. Kept |

The follower also withdraws a spare once the leader's copy has come with time in hand.

## When the lead passes

No frame waits for it now, so with one encoder it passes after 680 ms of silence, not 260, or once a third of the last second was spares and
most relays got those before the leader's frames. A restarted leader leaves it to a follower that is signing.

With two encoders the follower leads when most relays say that they lack 260 ms. It starts at its first keyframe after the leader's first hole, going back
if need be, so the time to notice costs nothing up to about 850 ms.

| rule for a leader that half fails | what went wrong |
| --- | --- |
| the best-supplied relay lacks 260 ms of what the follower knows of | A large keyframe at 1 Mbps looked like that (`takeover` 115). News from far relays is old, so a follower that was itself deaf led (`ailing` 7, 36) |
| most relays say so themselves, and under 75% of the feed's rate is coming in | The throttled source that had just given way led again, as it could not see its successor (`ailing` 4, 31) |
| and a source that gave way for a lack judges nobody until the feed flows in, for 5 s at most | kept |

## What we guessed wrong

- That a node which holds a frame from either source should stop asking. A relay then lived on the spares of a source that got the leader's
  stream only through that relay, and so never got it. Spares now do not count towards being whole, which is also less code.
- That two sound sources' marks are equal. Their dates differ by a rounding, so the follower stood idle much of the time: `either-source`
  missed 341 per million at 1,200 ms and 5,299 at 400 (48 seeds), and `takeover-cut` kept 71 of 100. The test had one clock for all.
- That a follower's clock is right. Just after a restart it kept offsets from before a step, and spares left up to 55 ms late (`takeover` 900947 at
  `a933735`). In the audit its clock was days out, so its symbols' times unwrapped wrongly and nodes blamed it. Offsets are now to its local time.
- That a restarted follower would learn of its old stream of spares. Its own beacons were newer, so it was never shown that stream, and nodes
  ignored the new one whenever its epoch was lower.
- That the new model would shrink the code. `source`, `marks` and `feed` grew from 5,673 lines to about 7,700, with the new numbering. Two encoders, restarts and an input that hides its loss still need the whole handover.

## Also found

- Input borrowed after the lender's own hole was timed with that hole counted twice, and played 233 ms late (`splits` 114).
- After a silence of over 700 ms, a restarted encoder's first tables could be passed on from both inputs (`splits` 491, 537).
- A source whose input returned over a second behind published pictures again under new numbers. The audit found it with SRT, on real processes.
- A loan that fell short left a hole which raw UDP's counters missed, so two pictures were signed as one (`takeover` 901645 at `a933735`).

## Not done

The last two of these are taken up in one-deadline.md.

- A copy that lost only sound is marked, loses to a complete one and gets another HLS name. Where only it arrives, it still bears the RTP
  numbers of the complete one. With raw UDP the loss shows at that stream's next packet, which can be a frame later.
- Nodes do not ask for a spare in place of a damaged frame. The follower takes the lead for that, as before.
- Where an encoder restarts inside a split, an edge can log the pause as a gap (`splits` 21, 150, 193).
- In the audit, a leader that lost 16n packets in its first picture after a 2.3 s pause signed a spliced frame, though the follower had them all.
  A lender is forgotten in such a pause. Keeping it made a follower wait for a dead leader's loan, and was not shown to cure this.

## The guard against repeats broke short loops

The edge's guard (6c55c83) took any picture that it had just played for a repeat. A clip of half a second on a loop has the same bytes again, so edges dropped most of it,
with no gap logged. The simulator's frames are all unique, and only the tests on emulated processors, which loop such a clip, saw it. Within one epoch a picture
now counts as a repeat only if the source's stamp has not moved on.
