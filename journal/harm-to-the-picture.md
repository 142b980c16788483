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

## What we gave up

- One whole picture in 184 ends without stuffing. At a stop or a restart it is skipped, on every round if it ends a looped file.
- A picture that is followed by 300 ms without video, while the rest flows on, is judged only if the transport reported a hole.
  Judging it by its stuffing would cost a slide show one picture in 184.
- The rule is shorter, but `core/ts` is not: about 2,750 lines against 2,450, with programs on air, AV1, intra refresh, the
  warnings and the legs' status in it.
