# Two encoders that opened with the same tables were taken for one

**Found** by an independent check, whose report follows. `tests/cases/sources/close-stamps-cost-a-keyframe.py` showed it.

Two encoders that start together are taken for one. A takeover then loses a further group of pictures, and the gap log is wrong both ways. Same flag as later-encoder-takes-over-late.md, set another way.

Promise: SOURCE-4, docs/promises.md `cut-over` ("Another encoder starts at its next keyframe") and `gap log`; FRAME-5.

How it shows: the standby's stamps are 0.4 s behind, and its keyframe comes 0.1 s after the fault. The leader is killed: 66 frames lacked (control: 6), 43 logged. The leader is cut off for 0.8 s: 14 lacked, 65 logged.
With stamps 4.5 s behind: 366 lacked, 38 logged. Two x264 streams over SRT or RTP show the cut's false gap too (about 52 frames too many, in 8 of 9 cuts). Without the standby's opening tables, the first kill costs 6.

Cause (by reading): both encoders open with the same PAT and PMT, a frame of its own. src/core/source/shadow.cpp:29 takes that for a twin, and :52 keeps `has_shared_encoder_` for good.
handover.cpp:194 then passes over the keyframe as "published", with no numbers. When the cut heals, the old leader's numbers are ahead, so source.cpp:175 leaps a second of numbers, which edges log as a gap.
Perhaps related: in these runs the RTP sequence leaps by about 1,700 a few frames after kick-off, with no fault and no loss.

How often: every run.

**Fix.** The rule in [twin-tables-unseat-leader](twin-tables-unseat-leader.md). The script passed already after the fix of [third-takeover-across-lag-dark](third-takeover-across-lag-dark.md), but the false proof
was still there. Two encoders that open with the same slate, which do give equal pictures, are now told apart after it too.

**Tests.** `ShadowTest.EqualTablesShowNoSharedEncoder` and `TwoEncodersThatOpenWithTheSameSlateAreToldApartAfterIt` fail without the fix.

**Left.** The leap of the RTP sequence after kick-off was not looked into.
