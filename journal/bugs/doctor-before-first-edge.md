# The doctor called a sound new site broken

**Found by** an independent check of the operator's tools.

**Showed.** Before the first edge ran it said that no node had the feed, and exited with 1.

**Cause.** A relay draws a named feed only on demand, and an idle one was taken to lack it.

**Fix.** A server says whether it has a link to a source of the feed. If only such idle relays answer, the latency is `unknown` until the
node plays.

**Test.** `Diagnosis.ARelayThatNobodyAsksForTheFeedIsBrokenOnlyIfItKnowsNoSource`.

**Left.** If every relay that answers is idle and two hops from the source, it still says `BROKEN`.
