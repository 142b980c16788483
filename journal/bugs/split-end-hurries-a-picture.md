# At a split's end an edge played two pictures in one instant

- **Found by** the random worlds with `--input-dropouts --input-lag --recurring-content --new-routes`: `splits` 5000040, 5000053, 5000066 and others. [Their sorting](../splits-with-lag.md) has the figures.
- **How it showed.** An edge moved to an epoch with earlier times, and played that epoch's frame at its signed deadline, as little as 0.1 ms after the last one. By the times that it had kept, that is up to a picture early.
- **Cause.** Where the time stamps showed a later picture, any deadline would do that was not 4 ms before the last.
- **Fix.** Another epoch's frame is skipped and logged if it would cut the last picture's turn short by more than the 8 ms window. If it is a keyframe, the picture before makes way instead.
- **Tests.** `Healed.AnEpochWithEarlierTimesCutsNoPictureShort` and `ThePictureBeforeMakesWayForItsKeyframe` fail without the fix. `TimesThatDifferByLessThanTheWindowCostNoPicture` holds the other side.
- **Cost.** One frame at such a change. Mostly it lengthens a gap, but where the times differ by under a picture it makes one (5000113).
- **Left.** A change that falls in an encoder's pause shortens the pause (5000057, by 120 ms). The frame to skip would be the keyframe after it, so that was not tried.
  A spare of the same epoch that is 12 ms ahead of its leader's times is still played (5100060).
