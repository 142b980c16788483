# Black, frozen and silent, from samples

**Problem** (issue 61). Black pictures with one silent track raised nothing. To see that takes a decoder, and a source has up to 48 feeds, none of which may lose a frame for it.

Only the last design was built. The others were set aside by argument, and have no figures.

| design | verdict |
| --- | --- |
| link a decoder | A stream that crashes it takes all the feeds off air |
| an ffmpeg for each feed, with its own black, freeze and silence filters | It decodes 730 Mbps. With keyframes alone it is still 48 processes, each with a pipe to bound and a state that every change of encoder upsets |
| one short run of ffmpeg for each sample, one at a time | Chosen. It is at most one core and one process whatever the number of feeds, and has no queue. The price is ffmpeg's start each time |

- The feed's thread only copies a keyframe, three more pictures and the sound, and reads nothing while its last sample waits.
- The process is `SCHED_IDLE`, but the thread that waits for it is not: a starved thread of the node's could hold the allocator's lock.
- Idle time counts against a control group's quota, and a spent quota stops the node too. So under four cores nothing is checked.
- With keyframes alone, a clip that loops would pass for frozen, which is why three more pictures are decoded. All are compared with the first picture since anything moved, so a slow pan adds up.
- A sample that cannot be decoded puts the next off fourfold, up to 128 s, so a scrambled feed costs next to nothing.

**Measured**, on a shared and busy machine. `tests/cases/inputs/black-frozen-silent.py` has H.264, HEVC and MPEG-2 with AAC, AC-3 and MPEG sound. In its first run all three alarms were on the wall
within 12.4 s, each ended with its fault, and neither the healthy feed nor a black, silent slate raised one.

One source with 48 feeds of 1080p25 at 2.5 Mbps, and no edge, made at least 107 looks in 20 s, so about one for each feed in 9 s. ffmpeg took 0.67, 0.61, 0.47 of a core. The node itself took
0.32, 0.22, 0.23 with the checks and 0.20, 0.31, 0.21 without, so its share is lost in this machine's noise.
