# RTP and HLS numbers from the encoder's stream

This replaces the running counts of [hls-cuts](hls-cuts.md) and [hls-takeover](hls-takeover.md), and the time stamp of
[twins-rtp](twins-rtp.md). All figures are simulated. When a count jumps has [since changed](numbers-at-signing.md).

## The problem, and how we knew

At f0c82e3 the leader counted datagrams and segments, and a successor carried the count on. Two sources that lost different input had
to disagree, and two rounds of handover rules had not mended that. Only the audit's chaos runs saw it, since the simulator judged frames
and not their numbers.

f3c96b5 runs the product's own RTP and HLS code behind every simulated edge, and compares each edge with its past and with every other.
My first guess was that the `takeover` worlds would show the fault. They did not: 100 of them had no wrong number at f0c82e3, because
they never part two sources *and* spoil one's input. The kind `splits` (739a5fc) does both.

| runs with that breach, of `splits` 1 to 200 | f0c82e3 | first build | silence of 400 ms; skips marked | a margin for each source | the splicer's fix | the PAT's counter |
| --- | --- | --- | --- | --- | --- | --- |
| RTP steps back | 43 | 0 | 0 | 0 | 0 | 0 |
| HLS steps back | 12 | 0 | 0 | 0 | 0 | 0 |
| one HLS name, two contents | 4 | 6 | 0 | 0 | 0 | 0 |
| one segment, two numbers | 49 | 5 | 5 | 5 | 5 | 2 |
| one RTP number, two datagrams | 34 | 45 | 22 | 8 | 8 | 6 |
| bytes that the encoder never sent | 8 | 8 | 8 | 8 | 0 | 0 |
| kept every promise | 100 | 138 | 157 | 171 | 179 | 183 |

The first three new columns were steps towards 09a2eac, which is the third. The last column is for raw UDP, whose video counter hides one
loss in 16. A hidden loss of a keyframe looked like a longer group, and one source drew a new grid. The next PAT's counter now gives it away.

## HLS

Segments lie on a grid of slots in the stream's own time. The first keyframe in a slot opens the segment with that slot's number. A
source that lost a minute of input therefore knows the next number without asking. The grid is drawn again only for what every source
sees in the stream, and the picture that it starts from is hashed into every name, so two grids never share one.

| option | verdict |
| --- | --- |
| Fixed slots of 12 s, the longest group | Needs no state, but every player would wait 12 s segments for a 1 s group. Not built |
| Numbers from feed time, with gap segments for empty slots | Sources' capture times differ by milliseconds, so a keyframe near a boundary falls either way. Not built |
| A running count, with dead reckoning over a hole | Wrong whenever groups are uneven, as with scene cuts. Not built |
| **Slots as long as the longest group, reviewed every 8 segments** | No slot is empty, and variable rates, stills and long groups need no setting. Chosen |

- After a hole that crosses a slot's start, the source cannot know whether that slot's first keyframe was lost. Opening at the next
  keyframe anyway would give one number to two segments, so it marks the frames "unknown". An edge that had the lost frames from the other
  source fills that in.
- Rounding a new run's first number to 10 s of feed time, so that a restarted source could find it, was rejected on paper: it makes the
  common case, an encoder's restart that both sources see, disagree whenever it falls on a boundary.
- The target duration is two slots, since a keyframe may fall anywhere in its slot, and it only rises. A short first group no longer fixes it for
  good. It costs a target of 4 s for 2 s groups, where it was 2 s; parts and the hold-back are unchanged.
- New tests found that the tables in front of a segment carry continuity counters from the last PAT and PMT, which a source may have
  lost. Such a part is now named apart by a hash of its opening.

**A wrong turn.** For pictures that one source skipped, I first named apart every part beside any uneven step. Edges that lacked such a part
then listed its segment under another name than edges that had it, for ordinary variable-rate feeds too. Now a known loss makes the part a gap, and only
a skip that the other source cannot confirm is named apart.

## RTP

The time stamp is the DTS, moved so that it runs on over an encoder's restart. The sequence can only be counted. A source that lost
input counts too low; each tells the other its numbers every 100 ms, finds that frame among its own, and keeps the higher count. An edge
never steps back, and counts on by itself meanwhile, which is just what the sound source does.

If the other is silent, the source jumps above anything that it can have reached. What was tried:

| option | result |
| --- | --- |
| Jump after 1 s of silence, by a rate rounded to a power of two, so that equal losses give equal jumps | 45 runs reused a number. A restarted source waited that second for a peer that it had never heard |
| Jump after 400 ms, or at once with no peer | 22. Two sources that both jumped by about 2 s landed within a merge window of each other |
| **The same, with a margin of 1 s for the first source and 4 s for the standby** | 8. Margins stop at 4,000 and 16,000, since half of 65,536 reads as a step back |
| Jump at every loss, without waiting | Would leave none of that kind, but every input dropout that the other source covers would show receivers a hole. Not built |

## Found on the way

- **A source that rebooted alone** numbered its backlog from 0 before it heard of the running feed, and then published it
  (`lonely-reboot`). Frames that are about to be published are now numbered again if they have turned out too low.
- **A wrong answer in f0c82e3.** With a standby, an encoder that came back within 0.6 s had its first PAT and PMT taken from both inputs, so
  edges played them twice, in 8 of 8 seeds. I first took it for a fault of the lab's frame cutter. The splicer would not match packets across
  a break, even one that both inputs had in the same place.

## What is left

- A loss that ends within 400 ms of a split's start, or a restart just as it heals, reuses RTP numbers for 2 to 15 frames between edges on
  opposite sides.
- If a source and the encoder both restart inside a split, the two sides share no picture to count from, and number segments differently.
  Names still differ, and nothing steps back.
- It is more code, not less. `source`, `marks` and `feed` went from 5,771 lines to 6,466 with it.

## A follower's guess

The audit, on real processes, found that "the higher number wins" was too simple. A starved standby lost input and read the rest late, took that for a
discontinuity, and moved its numbers on. The sound leader then adopted them: the RTP sequence jumped by 4,925, the stamp by 0.7 s, and HLS lost a part
at every edge. The simulator had missed it because a jump forward is no breach there.

Numbers need only never come down once an edge may have had them. So a move is now marked as a guess until its source leads. A leader ignores a
follower's guess, and the follower gives it up when it hears the leader. With that, and with both sources serving, `splits` 1 to 200 keep every promise in 187.

The audit also saw a source whose input lagged by 120 ms jump by 748 in a clean split. It had heard one frame's numbers twice, in a beacon and directly, kept
one copy, and later took that for a frame that it had lost. My first test of this passed without the fix, since the order of the copies matters.
