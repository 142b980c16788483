# The end of a lost frame of a multiplex played, and the loss was not logged

**Found by** the random worlds: `splits --any-options` 54200004, with one edge in each region.

**Showed.** After 368 ms of loss on raw UDP, 1,316 bytes of other programs played as a frame, and 22 lost pictures were not logged.

**Cause.** The video's counter fitted across the loss. The other programs' counters jumped, which marked that rest only as incomplete.

**Fix.** A rest that begins after a silence and inside a unit is skipped if a loss shows in it. The stamps then count the lost pictures.

**Test.** `scenarios/pictures/loss-ends-in-another-program.toml`, which showed it before the fix.

**Cost.** None is known. It came after [the round's measurements](../sources-third-round.md#together), from one of their six fresh wrong worlds.
