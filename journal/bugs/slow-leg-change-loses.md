# slow-leg-change-loses

**Found** by an independent check of the sources' fixes, which caused it. A change to a leg 2 s behind loses 8 pictures that it delivered; they are logged. The same fixes ended repeats at such a change, which were worse.

**Cause.** The slow leg came as a new sender. The framer took its first new picture, 2 s later, for its first arrival, and so for the start of a
backlog that a caller had held. It dated the next 250 ms by their stamps, 2 s back, which is past their deadline.

**Fix.** A sender's first arrival is its first packet, dropped or not. And the merge now lines such a leg up, so it is no new sender at all.

**Tests.** `GoingBack.ForSecondsDoesNotMakeWhatFollowsABacklog`, `FarLegs.TheSlowOnesFirstPicturesAreCapturedWhenTheyCome`. Both fail without the fix.

**Cost.** None is known.

`tests/cases/inputs/slow-leg-change-loses.py` shows it.
