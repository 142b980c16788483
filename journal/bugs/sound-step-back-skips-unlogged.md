# After a step back in the stamps, a lagging standby skipped sound unlogged

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-step-back-skips-unlogged.py` showed it.

New with [stamps for sound](sound-standby-behind-repeats.md): after the stamps step back 2 s, a takeover by a standby 1 s behind loses 1.67 s of sound and logs no gap (before: 0 lost, 20 pieces repeated).
Promise: FRAME-5; docs/redundancy.md, "an input up to 10 s behind: they pause for the difference".
Shows: pieces 216-250 never play, and numbers run on. The standby leads only 2.7 s after the kill. A kill 1.5 s after the step loses 12 pieces, also unlogged.
With pictures the same loses 49 frames, but logs them (1 run).
Cause (by reading): PastPictures::covers (past_pictures.cpp:93) finds the new stamps between those of the run before the step, so is_catching_up
(shadow.cpp:173) holds and is_published (handover.cpp:328) drops them until they pass the old run's end. join_on counts no numbers without a picture period.
How often: script 2 of 2 at 2fc17ad, 3 of 3 other runs. Control passes.

**Fix.** The reading was right. Two rules, both for sound alone. A frame whose stamp is past the feed's newest is not covered by two older ones that have no hole between them (`PastPictures::covers`).
And once the input has had the feed's last frame, it is no longer catching up, wherever its stamps go next (`Shadow::is_catching_up`).

The first rule alone mended the script, but a leader that died 0.3 s before the step still cost 42 pieces, as it did before. The second mended that.

**Test.** `SoundBehind.AStepBackInTheStampsAroundTheLeadersDeathLosesNothing`. Its deaths after the step fail without the fix; the one before the step was seen to fail only on real processes.
The script loses nothing, nor do its variants with AAC, with Opus, and with the death 0.3 s before or 1.5 s after the step (one run each).

**Left, by reading.** If the step comes right after the leader's last frame, `is_published` still takes the new frames for old ones. If the leader has lost sound unnoticed just before a step back, the standby may go on from there and repeat what followed.
Feeds with pictures are as they were.
