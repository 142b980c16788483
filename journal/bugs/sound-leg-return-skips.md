# Lost sound of a feed without pictures is not logged

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-leg-return-skips.py` shows it.

With a sound-only feed, a faster leg's return skips up to 0.8 s of sound at every site, and no gap is logged.

Promise: FRAME-5; docs/inputs-outputs.md, Two legs ("the source leaps to it, and the pictures between are a gap"). It is `leg-return-skips-unlogged`, mended for pictures only.

How it shows: MP2 sound only on two RTP legs, the second 1 s behind. The first fails for 6 s. At its return 16 PES (768 ms) are left out; frame numbers run on, and the edge
logs nothing. 3 runs of 3. With legs 0.4 s apart, 3 PES (1 run). With video the same leap is logged (23 to 88 frames, 4 of 4).

Cause (by reading): src/core/source/intake.cpp:31 counts lost frames only by ts::picture_stamp(), which is empty for sound; framer.cpp resumes_after_loss() needs a picture's DTS too.

The same with one leg: a cut of the encoder's line that loses 2 to 7 s of a sound-only feed logs 0 frames as a gap on RTP and RIST and 1 on SRT (only `input_stopped`, as for a pause).
The same cuts with video log every picture (75, 51 and 180). One run of each.

**Fix.** `ts::SoundCount` counts a stream without pictures by the PCRs at which its frames are cut, on the same evidence as pictures: a loss that the transport or a counter shows, a change to a leg of the same stream,
or a new sender in mid-stream whose stamps account for the silence. The intake leaves that many places.

**Tests.** `Radio.EachLostFrameHasAPlace` and `SoHasEachThatALegLeapsOver` fail without the fix. `NeitherAPauseNorAnotherEncoderIsALoss` guards the other side. The script logs 16 frames for 16.

**Cost.** None is known. Where a muxer's lumps are uneven, the count is by their mean, and a loss that leaves no longer a step than usual has no gap.

**Left, by reading.** On raw UDP with the PCR on a PID of its own, a counter may show the loss only after the cut, and it is then not counted.
