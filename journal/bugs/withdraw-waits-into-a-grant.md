# A withdrawal that waits for a dead neighbour can say that it was not done

**Found** by `audit run`, with seeds 901 and 903. The first was read. Two edges were killed at the moment of a `withdraw`. The relay had the withdrawal in force within two seconds, and the command
went on waiting for its neighbours. A grant to the same site followed 3 s after it, as the audit plans. The command then failed with "It has crossed with another change of the same rights".

**Cause,** by reading. `check_effect` looks at the rights again after the wait, and cannot tell a later grant from one that crossed. The audit takes a failed command to have done nothing,
which probably explains its breaches of `recovery`, `rights` and 99.9% at that site too.

In both runs the wall showed a revoked edge as silent, and a fault, for one look at each source, after that edge and two relays had restarted empty. That was not traced.
There is no script for either, and no fix has been tried.

All three runs also saw `/health` answer 200 for under a second at an edge that had no playlist. That was not traced either.
- **Mended** by [the log of decisions](../log.md), in which no date orders anything and nothing is merged. The sightings on the wall and `/health` remain.

**The revoked edge is mended.** Seed 901 showed it again, and it was no moment: the audit tells a lasting finding once. The revocation was signed before the run's `apply`, and handed in five minutes after.
By those dates the source took it for the plan's change of key, so it called the edge silent and went on owing it the feed. A key that is still heard 30 s after a plan came is now known to be one that the plan left alone
(`TelemetryTest.ARevocationFromBeforeThePlanIsAChangeOfKeyOnlyIfItComesWithThePlan`). A source that restarts afterwards expects the edge again, until the plan drops it. The plan would have to name each host's key to end that.

**`/health`** was not seen again in two runs. By reading, an edge that plays again after an outage refuses its old playlist once that has stood still for five target durations, and `/health` did not know.
Both now go by `Catalog::outrun_at()` (`ViewerServerTest.AnEdgeThatPlaysAgainHasNoPlaylistOnceItRefusesItsOldOne`).

**The restart is mended too.** The admitting key's folder knows which revocations were signed, so `apply` notes in the log each host that it leaves with such a key
(`TelemetryTest.NorIfThePlanSaysThatItLeftThatKeyAlone`). A plan that is reloaded, or applied with an operator's key, notes nothing, and still goes by the 30 s.
