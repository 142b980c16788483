# Where two streams of frames meet: eleven open cases, by cause

Figures are from real processes unless they say otherwise.

## The problem

Ten scripts and one simulation of two sources failed, and none had been traced. We logged each frame as it was signed and as it reached the edge, with each of the ledger's verdicts.
Most had one thing in common: something was judged by a number or a time, where a picture or a signed fact was at hand.

| case | cause | rule | before, and after |
| --- | --- | --- | --- |
| `old-disk-restart-rtp-steps-back` | A restarted edge trusted the feed's count, which the source had taken from its disk | On a new timeline the count is trusted only beyond all that the edge's note allows for | a step back; none |
| `clip-again-at-takeover-dark` | The ledger lets a clip go back to its opening. But the opening was a frame of tables, so the first picture passed for a slower copy's | A run opens with its first picture | 239 pictures lost; none |
| `edge-restart-in-pause-false-gap` | A dead source's beacon stands still, and the edge logged from its oldest frame | An ended epoch's frames are past by their times at the edge's joining | 36 and 39 false gaps; none |
| `restamped-standby-skips-unlogged` | Only legs were placed whatever their stamps | A source asks the same function | 92 pictures lost; none |
| `kick-off-with-standby-ahead-skips` | The new leader passed over all that it had taken before the last beacon, and so its keyframe | A source without input has numbered nothing since its last frame. A feed that has not begun has nothing to cut from | 60 lost; none |
| `scrambled-heal-skips-and-miscounts` | Copies had to be due within half their span, which is microseconds in a burst. The edge changed epoch there, after it had said that it needed none of the next frames | Equal bytes under one number at the same moment are a copy | 14 to 29 lost in 5 runs of 6; none |
| two muxers' segments in a split | The change of muxer drew a new grid | The segment that opens early lasts until its slot ends on the old grid | 3 worlds of 60 with a renumbered segment; 1 (simulated) |
| `two-muxers-heal-holes-hls` | The winner leapt above the loser's segments, and edges began a new playlist | With equal numbers it need not. An edge finishes its segment with the other muxer's frames, under its own names | 120 pictures lacking; none |
| `constant-rate-takeover-holes-hls` | Uneven steps passed for a hidden loss, on RTP too, and opened an epoch. HLS then asked the same steps whether a frame was missing | RTP hides no loss. Across epochs, HLS and HTTP-TS go by the frame that is signed as the previous | 2 gaps; none |
| `latency-raised-in-split-skips` | A source took the lead after its own spares, which bore the old latency | It goes back for spares that a longer latency has overtaken | 3 or 4 lost; none |
| `sound-with-pauses-heal-skips` | A lagging standby's wait began again at each lump. Later the source that was ahead took the leader's lumps for a failure | A leader's silence counts from its last word. An input that is ahead counts only once it is due by the feed's times | 1 or 2 pieces lost in 5 runs of 7; none |

Each rule was measured by its own case, but all were built together.

## Options for the RTP count

Only the last was built.

| option | why not |
| --- | --- |
| The source leaps by all the time that has passed | A fresh disk after a long outage looks the same, and the leap would then pass half the circle |
| Relays and edges store the count, and tell the source | More protocol, and the one edge that knows may start last |
| An edge joins its numbers on whenever the epoch or the run has changed | One that is down during a takeover would send other numbers than its running twin |
| The same, whenever the timeline has changed | Twins would differ for up to three frames after every restart of all nodes, with sound disks too |
| **The same, unless the count is beyond its note; and the source always leaps 30,000 from its disk** | A sound disk and a note are at most 8,192 apart, and the note allows for 20,480, so twins keep to the feed's count |

## What we guessed wrong

- That the scrambled healing failed because the winner moved above the loser's numbers. It still does, since capture times are too uneven there to show that the two count alike. But that costs no picture, and now no HLS part either.
- That the clip was refused by the edge's memory of pictures. The standby never sent it.
- That a lagging standby need only skip its wait if the leader had been silent before its first new frame. A restarted clip then still lost its keyframe.
- That the same goes for a source that has restarted. The silence is then its own, and it went ahead of a standby that had 15 more pictures (`splits` 8100041 with lagging inputs).

## The constant rate again

`constant-rate-takeover-holes-hls` later failed with 3 or 4 gaps. We suspected the newest changes to the marker, but 19eddc87 fails too, in 2 runs of 2. Every run called frames 543 and 609 damaged, so the takeover was not the cause.

The framer trusts a muxer after eight frames in a row have each been one PES packet, and then takes an unfinished one for a loss. At a constant rate that many can come by chance, and the next cut falls on a PCR inside a PES packet.
Such a cut now ends the trust before the frame is judged. The case failed in 3 runs of 3 before, and in none of 4 after.

## In random worlds

Simulated, before and after, without the last two corrections above.

| | kept every promise | frames missed |
| --- | --- | --- |
| `splits --any-options`, 9500001 to 9500060 | 35, then 37 | 7,180, then 7,007 |
| lagging `splits`, 8100001 to 8100050 | 16, then 15 | 5,389, then 4,496 |

The world that was lost is 8100041, which keeps every promise again. In 8100037, whose inputs are beyond the slack, a side that had been dark now plays apart.

## Left

- A source that has just given up the lead, with an input that is ahead, signs needless spares for some seconds, until it has learnt how late the leader's frames come.
- When two muxers stamp otherwise, or the old leader wins at a healing, HLS still starts afresh.
- Only the rule for lagging sound was deleted, so the code has grown.
