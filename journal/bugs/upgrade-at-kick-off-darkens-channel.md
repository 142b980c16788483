# An upgrade at a feed's start lost a channel's first frames

Found by an independent check of the mends to upgrades.

**Showed.** The decoder lacked the first 15 to 17 frames, unlogged. The mend that hands each output over had caused it.

**Cause.** A turn whose time was long past did not count as a cut to come, though its feed had only just begun.

**Fix.** It counts until the channel is on it, or a later turn has long since come.

**Tests.** `Switcher.AnUpgradeWaitsForAFeedThatStartsLongAfterItsTurnBegan`, and the script of this name.

**Cost.** An edge that holds frames of a feed which its channel cannot cut to refuses the upgrade.
