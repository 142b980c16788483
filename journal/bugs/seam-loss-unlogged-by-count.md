# Pictures lost at a change of sender got no gap three times in 16

- **Found by** an independent check of the fix in [viewer-after-seam](viewer-after-seam.md): 72 pictures lost, and none logged.
- **Cause.** A first picture with the count 0 or 1 passed for a muxer's start, since no table had yet named the codec that shows it to be no keyframe. One whose count fits the
  last sender's passes for the encoder's own pause.
- **Fix.** The last sender's codec judges the first picture.
- **Test.** `Intake.EvenIfItGoesOnWithTheCountThatAMuxerBeginsWith`.
- **Cost.** None is known.
- **Left at first.** The count that fits. The other PIDs' counters would show that loss a moment later, but nothing waited for them at a seam.
  `tests/cases/inputs/seam-loss-unlogged-by-count.py` shows it.
- **Second fix.** A new sender's first picture waits up to 150 ms for the other counters, if its stamp skips as far as the silence and its own counter fits (`SeamWait`).
  The framer waits, not the publisher, so that a standby numbers the pictures alike.
- **Tests.** `Intake.OrWithTheCountThatWasDue`, and `APauseAtAChangeOfSenderIsNoLossAndCostsNoPicture` for the opposite.
- **Cost.** Those 150 ms come out of the time for repair, once, also after a true pause at a change of sender.
- **A wrong guess.** Any break in those 150 ms counted at first, so a later loss turned a true pause into a gap. `Takeover.TheCountOfDatagramsGoesOnAfterAPauseInWhichTheLeaderWasLost` caught it.
- **Left.** A loss that every counter of those 150 ms misses still passes for a pause.
