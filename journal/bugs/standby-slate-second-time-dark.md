# A standby's looped slate left every edge dark the second time that it took over

**Found** by an independent check of [the fix for lagging standbys](restarted-lagging-standby-repeats.md), which caused it.

**Cause.** An edge refuses a later epoch's pictures if it has played them. It remembered the slate from its first time on air, and each round matched again, without end.

**Fix.** It forgets its pictures when another encoder comes on air. An input that comes round to the first of its matching pictures again is a loop, and plays.

**Tests.** `PlayedPicturesTest.AndASlateThatWasOnAirBeforeTheMatch` and `OneThatPassedForALagPlaysOnceItHasLooped`.

**Left.** A slate that reached the edges through the leader's own input, and comes back from a standby, is refused for one round.
