# A feed of sound alone on two legs played its first second twice

**Found** by an independent check. `tests/cases/sound/sound-legs-repeat.py` shows it, with no fault at all.

**Cause.** Sound tied two legs together only after a second without video. ffmpeg's AAC comes in lumps 0.32 s apart, which is longer than a leg may be silent, so until then
the lead changed in each pause. And a leg that had lost the lead took it back as if its next datagram followed the other's last, so the guard saw no break.

**Fix.** Sound ties legs together as soon as the tables list no video. A leg that has lost the lead comes back as a new sender.

**Test.** `LumpySound.PlaysOnceFromItsStart`.

**Cost.** None is known.
