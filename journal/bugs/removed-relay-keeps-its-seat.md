# A relay that was removed at night kept its seat

**Found by.** An independent check of the lease, on real processes.

**How it showed.** When the leader later died, the site played nothing.

**Cause.** The roll did not change while no host had the feed open.

**Fix.** Relays are called by day and night, so the roll follows those that run. See [the decision](../standing-seats.md), which has the costs.

**Test.** The script `lease/removed-relay-keeps-its-seat`, and `Seasons` in `takeovers`.
