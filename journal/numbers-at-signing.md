# No count that may be short is signed

This replaces the waiting and the flags of [numbers from the stream](numbers-from-the-stream.md). Figures are simulated unless they say otherwise.

## The problem, and its causes

[The last sweep](sweep-of-f59977b.md) had wrong RTP or HLS numbers in one `splits` world in twenty. I traced the 16 such worlds among seeds 1 to 300 at
7a55ca0, and two from the sweep, by their faults and by a print of each frame's numbers at sources and edges. Not every one was followed to the line.

| cause | seeds |
| --- | --- |
| After a loss, a source signed its low count for up to 400 ms, while it waited for the other | 43, 183, 263 |
| A follower mended only its newest frame's numbers. When it took over, it went back and signed older ones | 32, 104, 237, 238, 258, 295, 300, 1106 |
| Raw UDP hid a loss, and the next PAT showed it too late: the count was low, or the grid was drawn again | 188, 211, 273, 902842 |
| The encoder restarted while one source was blind | 19, 64, 240 |

On real processes the audit saw two more. A source that read its input over a second late took that for a new stream, moved the stamp by its own clock, and
the sound one adopted it. And a source that restarted in the middle of a picture timed its first bytes by the clock, and lost the DTS for good.

## The rule

A frame's numbers are provisional until it is signed. They are *certain*, *short* (the input lost something) or a *guess* (the stream broke). When two
sources' numbers for one frame meet, the more trusted stand whole, and all later frames are counted again. At signing, a short count moves above what the
other source can have reached, unless that source was in touch through the whole loss and so has lent what it had. The same test opens a new epoch, so within an
epoch a picture has one RTP header.

That removed the wait, the guess that a follower made by itself, the second numbering at a takeover, the PAT's counter, two tolerances for seams and the
publisher's own test for being in touch. It is not less code: `marks` went from 1,027 lines of logic to 1,096, since each recent frame now keeps its numbers.

| `splits`, worlds with that breach | f59977b, 5,300 | 119501d, 4,311 of the same | just after 72f9aea, 3,984 new seeds |
| --- | --- | --- | --- |
| `rtp_reused` | 248 | 3 | 1 |
| `rtp_differs` | 8 | 3 | 4 |
| `part_differs` | 11 | 0 | 0 |
| `segment_back` | 0 | 1 | 0 |
| `segment_renumbered` | 43 | 15 | 14 |
| any of these in `takeover` | 20 to 30 of 3,960 | 0 of 770 | 0 of 470 |

The checker is unchanged. That last sweep also had `name_reused` in 3 worlds, and `segment_renumbered` in 3 of 591 `hiccups` worlds.

It showed three ways in which a count that edges had played was forgotten, so that twins differed for good. A source that gave way dropped its signed count
after a loss of its own (911525, 911642); it now repeats the last one that it signed. A source died just as a split healed (910204); a node now shows the leader any
earlier epoch whose count is ahead. And a leader with a hidden loss left no numbers for it unless it had heard of spares (911153, 912266). Opening an epoch at *any*
break without spares cured that too, but opened two at each restart of the encoder, and frames left 8 ms late. Those seeds are now clean. The code
after that has had only `splits` 1001 to 1250, where 2 had `segment_renumbered` and none had another wrong number.

## What was tried

| option | result |
| --- | --- |
| Jump at every loss | The usual loss is before both sources, and often only of sound. Each would show receivers a hole of a second. Not built |
| In touch, if heard since the loss ended | A message sent just before a split counted (836). It would also fail for damage that no loan is asked for |
| In touch, if heard in the last 250 ms and the loan did not time out (119501d) | A split that healed inside the loss counted, though nothing was lent (900368, 905105) |
| **In touch since the last whole frame** (e8ce937) | Kept |
| Margins of 1 s and 4 s | An encoder's pause counts as lost time, which carried the first source onto the standby's numbers (901148). The standby's is now 8 s |
| Another SSRC after a jump | It is what RTP offers for a new count, but receivers start afresh, and a 2022-7 merge needs one SSRC. Not built |
| Any skip in the time stamps is a loss | An encoder that drops a picture would cost viewers a part whenever the standby is down. Only on raw UDP with the other source away is a skip doubted, and its part is still served unless a segment may have begun in it |

I guessed that a restarted source's first frame tells how much it lost. It is usually the rest of a picture, with no time stamp, and the jump was made too
short (374, 436). Damaged frames, which no edge plays, now decide nothing.

## Where two demands conflict

**One number for a segment, and a playlist that runs on over an encoder's restart.** A source is blind from segment 12, and cut off from the other. In one
world the encoder stops at once, and in another it makes two more segments first. Both look the same when it sees again, yet the other source is at 13 in
one and at 15 in the other. All 29 `segment_renumbered` in those two sweeps of `splits` have an encoder's restart. Numbers taken from the clock would jump at every restart, for every
viewer. Serving no HLS until the sources meet would be for ever if the other is dead. So the two sides number apart until they meet. The number is now hashed
into the names, so no name has two contents, and an edge lists no number twice.

**A pause, or a hidden loss.** On raw UDP, stamps that skip 2 s may be either. A source that cannot ask takes it for a loss, and keeps the grid. One with SRT knows
that it is a pause, and starts a new segment at once. So parted sources with different transports number apart after it, which I take to be the cause in `hiccups`. Doubting every
pause would cost a still picture's viewers up to a segment whenever the standby is down.

**Never stepping back, and twins that agree.** An edge that played one source's high count, and then gets the other's low one, counts on by itself until
that source has heard. Two edges that missed different frames at that instant do not know their sizes, and differ by that much for about a second (911044,
`takeover` 901820). Rounding the edge's shift up would hide that, but could leave it above the source's for good. Not built.

**A fixed target duration, and segments that start at keyframes.** A feed starts with groups of 1 s, and later has groups of 10 s. RFC 8216 lets neither the
target change nor a segment pass it. A target for the longest group [starves players](hls-cuts.md). Cutting between keyframes is legal, but a feed whose first group
happened to be short would have such segments for good, and a source that lost input could not place the cuts. The target still rises. No Apple player was tried.

**Full datagrams, whole frames, and identical twins.** A paced datagram holds the end of one frame and the start of the next. A twin that lacks one of them must
drop the other's packets or send something else. It sends the short datagram later than the full one, so a merge takes the full one if there is any.

**The encoder's stamps, with two encoders.** A source that restarts after the other encoder was on air hears only that one's stamps, and goes on from them by
the clock. An edge that saw none of the other's frames sees the difference, which was 0.2 ms and 0.5 s in the audit's run 510.

## On real processes

One machine under a load of 40 to 80 on 32 cores, at about 72f9aea.

- `bench/failover.py`, one encoder: hls.js never waited in 14 runs, of which 6 killed the leader and 8 both sources in turn. With two encoders it waited 1.2, 0 and 3.4 s.
  Six more such runs at b87db32 waited 0 to 3.4 s, 1.9 on average, and six beside them at 7a55ca0 0 to 3.1 s, 0.9 on average. The load was up to 120, and I did not trace it.
- `bench/decoders_in_step.py`, three runs, with stamps from the DTS: the recipe at another edge, and a trimmed buffer of 200 ms, had medians within 0.1 ms of the first
  decoder. Raw UDP was 50 to 173 ms off.
- The audit with `--only starve`, seed 502, kept every promise, in one run.
