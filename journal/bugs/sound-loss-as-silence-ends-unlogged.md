# Sound that is lost as silence ends is in no gap

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-loss-as-silence-ends-unlogged.py` shows it.

New with b401015: in a feed of sound alone on raw UDP, a frame that is lost just as silence ends is in no gap, though the counter and the stated length both show the loss.

**Promise.** Each frame is either output or logged as a gap (FRAME-5). The README's known issue is a loss that the counter hides; this one it shows.

**How it shows.** AAC is silent for 6 s, in lumps of 360 ms, and then loud, in lumps of 60 ms. The first datagram of the first or second loud lump is lost. One frame does not play, and no gap is logged.

**Cause.** `SoundCount::has_room_for_two` compares the step with the shortest of the last 64, which are all of the silence. Two loud lumps are shorter than one of those.

**How often.** 3 of 3. The control, with the same loss a second later, passes. A build from shortly before b401015 (b458f40) passes. The last release fails too, so this undoes a part of a recent fix.

No fix has been tried. The change stays, since without it reordered datagrams log false gaps.

**Mended.** A datagram that comes twice or out of turn leaves the next lump's count as it was due, and a lost start does not. The length of the step is now asked only in the first case.
