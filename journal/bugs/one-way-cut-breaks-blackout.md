# An edge that could hear but not send aired a blacked-out feed

**Found by** an independent check that recorded what each site played.

**Showed.** In 8 of 64 healings, a channel gave out 1 to 6 frames of the old feed from 3 s after the switch.

**Cause.** Any packet from a server counted as touch, though the edge could not ask for its view.

**Fix.** [Frames name the log](../frames-name-the-log.md), which also has the cost.

**Tests.** `record/one-way-cut-breaks-blackout`, `Switches.HoldWhereTheFeedIsBackBeforeTheLog`.
