# An upgrade at a cut broke a channel

Found by an independent check of upgrades.

**Showed.** RTP numbers leapt three times, twins differed from then on, and up to 12 frames were lost.

**Cause.** The old process made the cut after it had left the state folder, and told the new one nothing.

**Fix.** The upgrade waits until no turn begins or ends among the frames in hand. The turn and the leads are then passed on.

**Tests.** `Switcher.AnUpgradeAtAnyMomentThatIsAllowedChangesNothing`, and the script of this name.

**Cost.** [Passing outputs](../passing-outputs.md) has the options, the cost and the wrong guesses.
