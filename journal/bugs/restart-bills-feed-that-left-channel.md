# A feed that had left the channel was billed as missed

**Found by** an independent check of the record. 0.3.0 has it too.

**Showed.** After a restart, 600 of 600 frames of the old feed were `no output took it` while the new feed was silent.

**Cause.** Without the new feed the channel cannot know that the cut has passed, and it billed every frame of which it was unsure.

**Fix.** Once a turn's time has come and the site is without its feed, the darkness is that feed's. The old one only waits.

**Tests.** The script of this name, and `Switcher.AFeedThatHasLeftOnlyWaitsThoughTheNextIsSilent`.
