# The channel of a taker was silent for want of a first feed

Found by an independent check of hubs and one of rights.

**Showed.** 0 of 225 frames once any match was in the plan, and 0 of 80 of a feed that a command had granted.

**Cause.** The default went by the whole plan's matches, and by its rights alone.

**Fix.** It is the first of the taker's feeds that has no matches, and the hub chooses again if the taker lacks that one. So a standing feed now also plays before a taker's first match.

**Test.** `hubs/first-match-darkens-other-takers-channel` and `rights/granted-takers-channel-stays-dark`.
