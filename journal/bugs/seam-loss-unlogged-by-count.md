# Pictures lost at a change of sender got no gap three times in 16 (open for one in 16)

- **Found by** an independent check of the fix in [viewer-after-seam](viewer-after-seam.md): 72 pictures lost, and none logged.
- **Cause.** A first picture with the count 0 or 1 passed for a muxer's start, since no table had yet named the codec that shows it to be no keyframe. One whose count fits the
  last sender's passes for the encoder's own pause.
- **Fix.** The last sender's codec judges the first picture.
- **Test.** `Intake.EvenIfItGoesOnWithTheCountThatAMuxerBeginsWith`.
- **Cost.** None is known.
- **Left.** The count that fits. The other PIDs' counters would show that loss a moment later, but nothing waits for them at a seam, and no fix has been tried.
  `cases/seam-loss-unlogged-by-count.py` shows it.
