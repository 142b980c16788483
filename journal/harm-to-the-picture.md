# What costs a frame at the source

## The problem

The first release skipped a frame for any sign of trouble on any PID, and passed half pictures whenever it guessed that it
was playing a cut recording. On real processes, a counter jump in the programme guide cost a picture and a 2 s HLS segment,
FEC on the media port cost 23 of 300 frames, and a looped file that was cut anywhere played 3 wrong pictures in 293.
The rules lay in three classes, which excused one another's verdicts.

## The rule

Only the picture is judged (`PictureCheck`, 233bba3). Everything else is counted by `StreamHealth`, which has no say.

- A hole in the transport, the error bit and stray bytes are one thing: up to so many bytes are missing. Under 16 packets the
  video's counter says whether any was video. Between two pictures the DTS does.
- Where no next picture follows, the picture must end as the others do. That replaced the guess about recordings.
- A whole picture before a lost one plays. The lost one gets a damaged frame of one null packet, so that edges log a gap.

## Options for raw UDP

Raw UDP can lose 16 video packets unseen, and other PIDs' counters used to catch that by accident. Each cell is wrong
pictures that passed / whole frames that were skipped, in 500 faults, in virtual time (`input-bench 500 FILE`).

| rule | `bbb_2500ms`, 2 to 20 lost | `test-026`, 2 to 20 lost | `bear`, 1 lost | `bear`, 1 delayed | `bear-hevc`, 1 lost |
| --- | --- | --- | --- | --- | --- |
| any PID's jump (f25bca8) | 2 / 2 | 6 | 0 / 68 | 0 / 58 | 0 / 205 |
| the video alone (not committed) | 34 / 0 | 25 | 0 / 0 | 6 / 0 | 0 / 0 |
| and audio that jumps inside a picture (233bba3) | 30 / 0 | 6 | 0 / 0 | 6 / 0 | 0 / 0 |
| **and two PIDs that jump inside it** (6cb92ff) | 5 / 2 | 6 | 0 / 7 | 5 / 2 | 0 / 0 |

We had meant to ignore the other PIDs altogether, and to delete the benchmark. It showed that this passed 17 times as many
wrong pictures on `bbb_2500ms`, whose muxer puts its tables inside pictures. One dropped table still costs nothing.

The price is in late and repeated datagrams on raw UDP. On `bear-hevc`, sent evenly with several pictures to a datagram, wrong
pictures rose from 48 to 70 and from 12 to 29. On the other streams they rose from 0 to 3 in 500, to 0 to 11. Frames that lack
some audio now pass on purpose: after 1 to 36% of single losses, where it was 0 to 14%.

## A splice that the counter hides

A file that is cut anywhere and looped by its sender joins one picture's head to another's tail. One time in 16 the counter fits,
and the result ends in stuffing like any picture: 4 of 100 generated cuts passed, and all 100 where the sender writes the counters
anew. The seam shows only in the next picture's stamp.

| rule at a seam | fault |
| --- | --- |
| always skip the last picture | every clean restart and loop loses a frame |
| skip it if the counter runs on, and no keyframe follows | so does a stream whose stamps alone jump, which some remuxers send |
| wait for the next packet of another PID | holds up to 100 ms of feed back from repair |
| **the same as the second, given a sign that the bytes broke** | see below |

Only the last was built. The signs are a jump in another PID's counter within the frame, or a picture that has opened the stream
before: for that one we know whether a tail came first. Now 0 of 100 pass in both tests, no loop of whole pictures loses one in 120
tries, and `input-bench 200` gives the same figures as before on five samples. It is still blind at the first seam of a stream that
was joined under way, if the counter fits and no other PID has a packet between the splice and the next picture.

Files from ffmpeg and GStreamer that were cut at any byte, not at a packet, showed another way in: the last packet of a picture was
cut in two, and filled up by the file's start. Up to 14 of 60 loops of one file passed such a picture. Stray bytes after a packet of
the video now put it in doubt, and only a stream that goes on unbroken clears it.

We looked again for signs of 16 packets lost inside one picture on raw UDP. The length, the PCR at a constant rate and the other
counters are all in use. The stamps are unchanged by such a loss, and a pause in the arrivals looks like any stall of the sender. What
shows it later, such as the next packet of audio, comes after the frame has been signed.

## Loss before the sender

We had inferred loss only on raw UDP, since RTP, SRT and RIST number their packets. Two chaos audits (`--seed 23` and `61`, with
`--input srt`) then played a spliced picture: their encoder's datagrams were lost on the way into the SRT gateway, which numbered what
it got. A skip in the DTS with a second sign now counts on every transport, files included. The price is that of raw UDP: when an encoder
first drops a picture, the one before it is skipped if it ends without stuffing or stalled in its middle. Signs that a reported hole or a
muxer's dropped packet would give too (other PIDs' counters alone, the PCR) still count only on raw UDP.

## What we gave up

- One whole picture in 184 ends without stuffing. At a stop or a restart it is skipped, on every round if it ends a looped file.
- A picture that is followed by 300 ms without video, while the rest flows on, is judged only if the transport reported a hole.
  Judging it by its stuffing would cost a slide show one picture in 184.
- The rule is shorter, but `core/ts` is not: about 2,750 lines against 2,450, with programs on air, AV1, intra refresh, the
  warnings and the legs' status in it.
