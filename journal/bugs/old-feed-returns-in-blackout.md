# A blacked-out feed came back when the new feed did

**Found by** an independent check of outputs and viewers.

**Showed.** 85 frames of the match aired 9 s after it had left, from no keyframe.

**Cause.** The new feed's input paused across the switch. Its next frame left no hole, which showed that the keyframe was still to come, so the old feed passed again.

**Fix.** A turn remembers that the feed before it has been withheld.

**Tests.** `matchday/old-feed-returns-in-blackout`, `Switcher.AFeedThatHasLeftStaysOffWhenTheNextComesBackFromAPause`.

**Cost.** After a short doubt the channel is now silent until the keyframe. The old feed's decoder had lost a frame by then anyway.

**Nearly missed.** At first a date that leapt ahead and came back left the channel silent until the next turn. `Switcher.AFeedThatAWrongDateHasSilencedPlaysWhenThatIsCorrected` shows that.

**Measured since.** With groups of 8 s, a dropout of 0.4 s in the next feed cost the old one 176 frames, where it had cost 7 and gone on in mid-group. A frame that the site loses there has always cost as much.
To go back at the old feed's next keyframe would save most of them, but would show a blacked-out feed after it had left.
