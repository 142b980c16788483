# Lost sound at a constant rate on raw UDP is not logged

**Found** by an independent check, whose report follows. `tests/cases/sound/muxrate-sound-loss-unlogged.py` shows it.

R, also before (the fix "Count lost sound" misses it): lost sound at a constant mux rate on raw UDP is never logged as a gap.
Promise: FRAME-5. Shows: ffmpeg, AAC alone, `-muxrate 400k`, raw UDP, three dropouts of 2 s. The decoder has three holes of 2.02 s; the edge logs no gap.
The same datagrams as RTP (control) log 99, 100, 100. 6 of 6 dropouts in two runs, and 1 of 1 with a live ffmpeg (MP2) and a firewall.
Cause (read, not traced): Framer::count_sound (src/core/ts/framer.cpp) judges the step at the first PCR after the hole. With a mux rate that PCR is in a packet
with no payload, so no counter has shown the loss yet, and the step is `kWhole`. The loss shows a frame later, where the step is the usual one, and counts 0.
Pictures have SeamWait and Intake::shows_loss_from for this; sound has nothing. At a variable rate 1 of 3 dropouts went unlogged too (probably the sound's counter fitted).

No fix has been tried.

**Fix.** The cause was as reported. At a constant rate the PCR itself says that packets are missing, which the cutter knew and used only for pictures. It now counts for sound too.
The figures are in [sound-false-gap-full-datagram](sound-false-gap-full-datagram.md).

**Test.** `SoundCount.AtAConstantRateThePcrShowsALossBeforeAnyCounterDoes` fails without it. The script logs 99, 100 and 100 frames, as over RTP.

**Cost.** By reading, a constant-rate muxer on raw UDP that pauses and skips its PCR, unannounced, is logged as having lost frames.

**Left.** One lost datagram still goes unlogged about one time in four, over RTP too, since the stream's own steps are uneven by as much (simulated).
