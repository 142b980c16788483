# The rig's and the wall's tests failed on a busy host

CI found it, on a host that took 16% of the processors' time: the ffmpeg rig and two tests of the wall failed. It kept too little
output to prove the causes, so these are the ones that showed under stalls made on purpose, on five cores of a noisy machine.

| test | cause | now |
| --- | --- | --- |
| ffmpeg's rig | ffmpeg was held up inside a frame. The checker ends a frame at 250 ms of silence and the source waits for its tail, so a right frame read as corrupt | The feeder sends each of ffmpeg's frames in one go. This test no longer has ffmpeg's timing within a frame |
| both rigs | The run's end killed an edge before its last gap was logged | Forgiven after measured time, if a stall was seen there |
| | An encoder that caught up in bursts seemed on time between them | Its hold-ups count from its schedule |
| the judge | An edge that is unsure of its clock has a window of only 4 ms, and one processor can stop in a write | After 100 ms of stalls in a latency, 4 ms on two processors will do. If two stalled together for that long, so will 7 ms on one |
| | Stalls kept frames from coming at all | Excused if two processors stood still for half the latency and the gap's length |
| | A stall cost a joining edge more frames than it lasted | Stalls of any one processor in the last 3 s count, and must last as long as the frames. Without stalls, 600 simulated runs lost none |
| the walls | A node rightly refuses to show a picture that is a second old | Asked again only after stalls, and for 2 s beyond them at most |
| the region's wall | Stalls made incidents of their own | Those under 6 s that follow stalls are set aside. Frames outside the cut still need the judge's excuse |
| both walls | Time around a stall of the whole machine was shown as unrecorded | Allowed up to the frames that the encoder sent late |

With no stall, every limit is as it was. Freezing only an edge, for 50 to 300 ms, failed both rigs and the region's wall, and
freezing only the source for 2.5 s failed the thin line's. While the machine stalled for about 40% of the time, such freezes passed.

With each processor stalling by itself, the rigs and walls failed 4 of 10 runs before, and none of 18 in the last three rounds.
With all stalling for 25 ms in 85, they failed 3 of 5 before, and none of 4 in the last round.

An independent check found that on 32 processors some one of them stalls for 100 ms in any second or two, even on an ordinary day.
So three allowances that rested on that alone got bounds of their own. The figures above are from before those bounds.

## Still open

- With all processors stopped for up to 400 ms every 2 s or so, 4 of 7 runs failed. Twice a wall gave the thin line 560 or 571
  missed frames where the report had 505 or 529. The cause is unknown, and may be the product's. Twice the cut "missed up to" 666 or
  674 frames, where the decoders lacked 655 or 656, since the wall counted some time as unrecorded.
  Both were the product's, and have since been mended: see `late-word-of-no-input-billed-as-missed` and `long-frame-beside-gap-is-unrecorded`.
- `ProcessTest.DamagedPackets...` once never logged "do not verify". It now prints the edge's log, and has not failed since.
- Stalls of seconds fail these tests, and so do seven sanitized rigs on five cores.

The first runs were meant to use a tool that pins the whole command to one processor as it starts. That is no host's doing, so
threads were pinned only once they had run for a while.
