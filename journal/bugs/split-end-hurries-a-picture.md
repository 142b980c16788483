# At a split's end an edge played two pictures in one instant

- **Found by** the random worlds with `--input-dropouts --input-lag --recurring-content --new-routes`: `splits` 5000040, 5000053, 5000066 and others. [Their sorting](../splits-with-lag.md) has the figures.
- **How it showed.** An edge moved to an epoch with earlier times, and played that epoch's frame at its signed deadline, as little as 0.1 ms after the last one. By the times that it had kept, that is up to a picture early.
- **Cause.** Where the time stamps showed a later picture, any deadline would do that was not 4 ms before the last.
- **Fix.** Another epoch's frame is skipped and logged if it would cut the last picture's turn short by more than the 8 ms window. If it is a keyframe, the picture before makes way instead.
- **Tests.** `Healed.AnEpochWithEarlierTimesCutsNoPictureShort` and `ThePictureBeforeMakesWayForItsKeyframe` fail without the fix. `TimesThatDifferByLessThanTheWindowCostNoPicture` holds the other side.
- **Cost.** One frame at such a change. Mostly it lengthens a gap, but where the times differ by under a picture it makes one (5000113).
- **Left.** A change that falls in an encoder's pause shortens the pause (5000057, by 120 ms). The frame to skip would be the keyframe after it, so that was not tried.
  A spare of the same epoch that is 12 ms ahead of its leader's times is still played (5100060).

## The change in a pause (5000057): tried, and not kept

The encoder restarts as the split ends. The losing side's times were 156 ms later, so its pause is that much shorter than the encoder's. The first frame after it leaves at its signed deadline, 0.2 ms from
the other side's. An edge can play it then, play it late and out of step, or skip it.

Skipping was tried: a frame of the new epoch was barred until the frames that were passed over made up the difference. The checker then finds nothing `early` or `late`. But each of those edges loses five more frames (simulated),
among them the restarted encoder's first keyframe, so decoders stay dark until the next. And the first frame that does play is as far ahead of the old times as before. That is passing by not playing, so it was taken out.
It also needs a frame of the new epoch from before the pause, without which an edge cannot tell the step from a shorter pause.
