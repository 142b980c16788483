# Two feeds' outputs inherited one receiver's numbers

**Found by** an independent check of unreleased mends, which had caused it.

**Showed.** After an address moved from the channel to two feeds, both streams' numbers kept jumping.

**Cause.** Every feed with that address took a copy of the same pointer.

**Fix.** The first takes it away.

**Test.** `matchday/moved-output-shares-its-numbers`.
