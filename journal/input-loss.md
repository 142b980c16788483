# Loss on a raw UDP input

What counts as harm has since been narrowed; see [harm-to-the-picture.md](harm-to-the-picture.md).

## The problem

In 8 of 4,000 simulated worlds a cut or spliced frame left the edges after the source had lost input. We blamed the
4-bit continuity counter, without having counted. Counting the lost video packets showed that we were right in seven
(`takeover` 2298, 2388, 2401, 2886, 3171, 3417, 3655: 1,248, 736, 96, 112, 1,248, 48 and 656 packets). In `mixed` 2083
it was 7,245, which the counter saw. The socket had overflowed in a freeze, the frame was cut by its age, and only
the piece before the cut was blamed.

So we measured before mending anything (`bench/input`). It forces a fault every second or so on generated streams,
files and recordings of ffmpeg 5.1, and compares what passes with the unharmed stream. We expected 1 long outage in 16
to pass. It was up to 1 in 2. The loss at the end of an outage was forgotten before `BrokenEnds` heard of it, so one
outage passed for a pipe's harmless pause, and excused a cut picture in every other for 10 s.

## What counts now

A skip in the DTS shows every loss that spans a picture's start, but an encoder that drops a picture gives one too,
and so does `-stream_loop`. Skipping a good frame spoils the picture until the next keyframe. So a skip needs a
second sign, and no sign counts if one of the last 64 pictures had it (`PictureCheck`, 53be8f5).

| evidence | shows | why it is not enough alone |
| --- | --- | --- |
| PES length | any loss in a picture of up to 64 kB | it is, but few muxers give it |
| no stuffing in the last packet | a cut picture | 1 picture in 184 fills its last packet |
| stuffing in the middle | a whole picture with another's tail | some muxers pad each slice |
| a silence in the picture, as long as the skip | a head joined to another's tail | a busy encoder stalls; some senders hold a tail back until its datagram is full |
| PCR against packets, at a constant rate | 16 or more missing | it comes up to 40 ms later, in the next frame |
| the kernel's count of drops | an overflow in a freeze | it is; but it also counts bad checksums and other senders |

Over RTP, SRT, files and pipes only the length counts, as they cannot lose unseen.

## Results

Broken, repeated or misordered pictures that passed, before / after, in 1,000 to 1,067 faults a cell (virtual time;
15f8ef8 and f804d6a; `bench/input/record.py DIR`, `input-bench 1000 [FILE...]`). No loss of a single datagram passed one,
before or after.

| stream | 2 to 20 datagrams lost | 21 to 400 lost | one delayed | one repeated |
| --- | --- | --- | --- | --- |
| ffmpeg's defaults | 2 / 0 | 28 / 1 | 0 / 0 | 0 / 0 |
| `pkt_size=1316` | 51 / 25 | 206 / 7 | 8 / 0 | 7 / 0 |
| ...and PES lengths | 55 / 3 | 213 / 1 | 6 / 0 | 10 / 1 |
| ...only full datagrams | 46 / 42 | 272 / 15 | 11 / 6 | 9 / 3 |
| ...`-muxrate` | 48 / 11 | 82 / 8 | 5 / 2 | 10 / 1 |
| ...and paced | 37 / 2 | 85 / 7 | 3 / 0 | 12 / 3 |
| ...1% of pictures dropped | 44 / 42 | 413 / 26 | 13 / 3 | 16 / 4 |
| ...variable frame rate | 52 / 51 | 469 / 20 | 7 / 0 | 9 / 2 |
| ...looped | 27 / 21 | 486 / 2 | 22 / 1 | 23 / 3 |
| ...looped, `-muxrate` | 47 / 12 | 260 / 0 | 17 / 4 | 20 / 4 |
| generated, in bursts | 41 / 6 | 194 / 0 | 2 / 0 | 9 / 0 |
| generated, constant rate | 32 / 5 | 65 / 0 | 6 / 2 | 9 / 0 |
| `bear-640x360.ts`, in bursts | 15 / 1 | 2 / 0 | 48 / 0 | 52 / 0 |
| `bear-640x360-hevc.ts`, evenly | 45 / 21 | 0 / 0 (315 faults) | 317 / 81 | 316 / 24 |
| `bbb_2500ms.ts`, in bursts | 8 / 8 | 4 / 1 | 2 / 2 | 5 / 1 |
| `test-026.ts`, evenly | 6 / 5 | 100 / 97 | 4 / 3 | 7 / 3 |

ffmpeg's default of 1,472 bytes does best by accident: a loss breaks the packets' alignment. What is left is mostly a
multiple of 16 packets within one picture, which leaves no mark short of decoding it. `test-026.ts` starts in mid-picture,
so it is taken for a cut recording and its first outage for its end. Over a network that now lasts a minute, not for ever.

With no fault, no frame of any of these streams is skipped. With faults, a frame passes with its picture whole and
only audio or tables wrong after 0 to 3% of single losses at 4 to 8 Mbps, and after up to 15% at 1 Mbps, as before.
About as often a good frame is then skipped; where a picture fits in one datagram, its loss costs the frame before it
(405 of 1,000 on the HEVC sample). Some of those counts rose, such as 13 to 42 at a variable frame rate. The ones that
we looked into were tables or audio that followed a damaged frame after a pause, and are now skipped with it.

`scenarios/input-outages.toml` broke a promise in 125 of 200 simulated runs, 103 of them with a cut frame, and now in none.

## Wrong guesses, and what lost

- **The last 64 pictures show an encoder's habits.** Half an hour with 0.5% of pictures dropped, and half an hour of
  variable rate, skipped 1 of 107,473 and 1 to 5 of 80,815 good frames. Since 6f64ec4 a size of skip that the encoder
  has shown is remembered for ten minutes, and none is skipped. That let 6 more of 8,100 losses pass, and a splice in
  1 of 400 simulated runs, since a loss of whole pictures had been learnt as the encoder's skip. Any loss that shows now
  clears that memory (f804d6a); the 6 are caught again, and 2,000 of 2,000 runs pass.
- **A sparse PID's jump should spare the open frame**, since the loss was probably earlier (41c3d62). Good frames
  skipped in 500 single losses fell from 68 to 43 on `bear` and from 16 to 7 on the loop. But broken pictures in its long
  outages rose from 2 to 9. A wrong frame is worse than a missed one, so it was taken out.
- **A stray picture is one whose DTS goes back and then returns.** Thin streams have several pictures in a datagram.
  Now it is one whose first packet was seen before, or whose DTS falls in a hole.
- Holding each frame until the next PCR or the next audio packet would place those losses. It would cost every
  frame 40 ms or more of its repair time, and we did not build it.

## Tables before the first picture

A source that restarted under ffmpeg heard PAT and PMT first, and sent them as a frame. They were the tail of the frame
before. A stream that is heard from its start opens with the same tables, and must keep them.

| rule | fault |
| --- | --- |
| join them to the first picture | the same bytes leave the edge |
| drop them if they came just after we began to listen | an SRT caller, or an encoder started with the source, would lose its start |
| drop them, then, unless every counter starts at 0 or at 1 and a keyframe follows | a restart can hit such a place: by arithmetic, 1 in 7,700 with ffmpeg's `-g 60`. A muxer that counts from elsewhere loses its first tables, if it starts that soon |

We took the last. All six samples pass whole from a sender that is seen to start. So do five from one that might have
been running; `test-026.ts` then loses its two half pictures, as it did before.
