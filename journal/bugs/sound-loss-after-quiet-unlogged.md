# A short loss of sound after a quiet moment is not logged

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-loss-after-quiet-unlogged.py` shows it.

R, also before (the fix "Count lost sound" misses it): whole frames of sound that RTP shows as lost are not logged, for 64 frames after any quiet moment.
Promise: FRAME-5. Shows: ffmpeg AAC 256k alone, over RTP, with a quiet second every four. Three times three whole frames are lost: 9 not played, 0 logged. Control (never quiet): 9 and 9.
Cause: SoundCount::frames_within (src/core/ts/sound_count.cpp) returns 1 for any step under max(steps_) + mean/2, and one lump of quiet (over 300 ms) stays in steps_ for 64 cuts.
The transport's count of lost datagrams, and that a PES start is among them, are not used.

No fix has been tried.

**Fix.** As in [sound-false-gap-full-datagram](sound-false-gap-full-datagram.md), which has the figures and the cost.

**Test.** `Lumps.ThatAreLostSoonAfterAQuietMomentAreCounted` fails without it. The script logs 9 frames for 9.
