# The doctor judged a feed that the edge does not take

**Found by** an independent check of the operator's tools.

**Showed.** It failed a sound site's downlink against another feed's rate, and passed a site whose feed had no source.

**Cause.** A visitor could not name a feed, so each server described its foremost.

**Fix.** It asks about each feed of the node, judges each one's way, and sets their sum against the downlink. A rate that nobody knows is
`unknown`, where it was taken to be 8 Mbps.

**Test.** `DoctorTest.JudgesEachFeedThatTheEdgeTakesAndNoOther`.
