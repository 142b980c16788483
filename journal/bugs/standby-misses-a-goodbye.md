# A standby that missed an edge's goodbye showed it as playing

**Found by** the seeded test of the report against the decoders.

**Showed.** Its wall was amber for over 16 s while a site was dark.

**Cause.** The leader repeated who was silent, but not who had stopped, and a standby waits 28 s before it judges for itself.

**Fix.** It repeats both.

**Test.** `TelemetryTest.AStandbyThatMissedAGoodbyeIsToldAgainButNotOnceTheEdgeIsBack`.
