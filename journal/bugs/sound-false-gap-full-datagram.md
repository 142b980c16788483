# A lost full datagram of sound is still logged as several frames

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-false-gap-full-datagram.py` shows it.

R, not mended by 2d28d6c (the 18:40 program logs 0): sound-false-gap still shows with datagrams of the usual 1,316 bytes. 3 are lost, every frame plays, and 8 frames are logged as gaps.
Promise: FRAME-5, FRAME-8. The script is tests/cases/sound/sound-false-gap.py with 1316 in place of 564. With 564 bytes and AAC at 128k it shows too (5 logged).
Cause (by reading): SoundCount::fit_to_hole (sound_count.cpp:41). A lost datagram counts as at least 1,316 bytes (legs.cpp:73), it is divided by the smallest of the last 64 frames (about 750 after any pause), and one more is allowed.
Real losses are overcounted too: one lost lump was logged as 7.
How often: script 2 of 2, and 5 of 5 variants. Control passes.

No fix has been tried.

**Fix,** of this, [sound-loss-after-quiet-unlogged](sound-loss-after-quiet-unlogged.md) and [muxrate-sound-loss-unlogged](muxrate-sound-loss-unlogged.md). The cause was that time decided whether a frame was lost, and lumps vary fourfold.
Now the packets decide (`ts::LumpCheck`): a lump's stated length says at which count the next must start. If it starts there, and the hole has no room for the counter to wrap, no frame is lost. If it does not, at least one is.
Only how many is still an estimate: as many of the latest frames as fit the step and the hole, in place of the mean step and the smallest size. A stream that has no such lumps keeps the test of a familiar step.

**Tests.** Four of `Lumps` fail without the fix, and `AMuxerThatCountsAfreshBetweenTwoHasLostNone` guards the other side. The script logs 0 frames, from 8.

**Simulated,** on eleven ffmpeg streams (AAC, MP2, AC-3 and Opus; with pauses, a constant rate or two tracks), RTP and raw, with 35,200 holes of 1 to 40 datagrams. The truth was how many fewer frames began than with no hole.

| | before | after |
| --- | --- | --- |
| holes that cost frames and logged none | 6,824 | 1,252 |
| holes that cost none and logged some | 67 | 95 |
| frames miscounted, of 307,038 | 88,096 | 43,207 |

**Cost.** The second row rose with two tracks, from 10 to 75, and fell in the rest. In those that were looked at, a cut was mostly lost indeed, a frame that silence began took its place, and the count was one or two too high.
Holes of 40 datagrams in sound that is quiet one second in four are miscounted by 23 to 35%, from 17 to 20%, since the latest frames are a worse guide there than the mean.

**A wrong guess.** That the lump's own check was enough. A table's counter shows the same loss a frame later, so the step over a harmless hole must be learnt as the stream's own.

**Left.** An exact count needs frames that were never seen. On raw UDP see [raw-lost-lump-unlogged](raw-lost-lump-unlogged.md); there a loss inside the first lump of a silence can also still be logged.
