# A small loss as the sound falls quiet was logged as lost frames

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-false-gap.py` shows it.

R, NEW WITH THE CHANGE (e3096eb): frames of sound that never existed are logged as gaps at the edge.
Promise: FRAME-5, FRAME-8 (a frame that lacks only audio costs no frame). Shows: ffmpeg AAC 256k alone, over RTP. When the programme falls quiet the muxer's lumps
grow from about 85 ms to over 300 ms. One datagram from the middle of such a lump is lost. Every frame plays, yet the edge logs 3 frames "damaged before the source" each time
(9 for 3 datagrams). Before the change: 0. Control (no loss): 0.
Cause: SoundCount::add_cut/frames_within (src/core/ts/sound_count.cpp): any loss, however small, makes the step `kLoss`, and a step longer than the last 64 is divided by their mean.
The size of the loss, which RTP, SRT and the counters give, is not used as a bound. Same cause as sound-loss-after-quiet-unlogged, the other way round.

**Fix.** Where the transport bounds the loss, no more frames are counted than that many bytes can hold, by the smallest of the last 64.

**Test.** `SoundCount.CountsNoMoreFramesThanTheHoleCanHold`. It needs the new functions, so only the script was seen to fail without the fix.

**Cost.** None known.

**Left.** Raw UDP gives no bound, so there the false gap can still be logged. With datagrams of the usual size the bound is too loose: [sound-false-gap-full-datagram](sound-false-gap-full-datagram.md).
