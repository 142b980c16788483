# With two muxers nearly in step, a takeover still costs HLS pictures

**Found** by an independent check, whose report follows. `tests/cases/viewers/two-muxers-in-step-hls-loses-pictures.py` shows it.

With two muxers whose inputs are nearly in step, the leader's death still costs HLS the rest of the group and starts the playlist afresh, though the outputs get every picture.

**Promise.** docs/redundancy.md: "HLS has a discontinuity, and its next segment starts with the next picture". It may start afresh only "if the change loses a picture".

**How it shows.** The standby's input is 25 ms sooner. The leader is killed after picture 259. The recording has every picture, HLS lacks 258 to 299, and the segments go on from 100004.
In three runs with the kill at a keyframe, the segment before was never finished, and the playlist began again under the standby's names with no discontinuity.

**Cause** (by reading the logs; not traced). Whenever the log was looked at, a failing run had "leading from frame 272", and a passing one "from frame 260". So the standby had signed 12 spares, which carry its own marks.
682d999 and cd9400b join the marks only at the first frame after `take_lead`.

**How often.** 14 of 20 with the standby 10 to 40 ms sooner, and 1 of 8 with it 0.7 s later (`later`). With one muxer, 0 of 4. The last release has it every time, so 682d999 did not bring it in but leaves this case.

No fix has been tried.

**Mended** with [the move onto the ledger](../source-on-the-ledger.md). A source whose pictures come in other bytes signs no spares.
