# After a source dies in a match, the break is charged to sites that had no right in it

**Found** by an independent check, whose report follows. `tests/cases/account/dead-source-owes-time-without-right.py` shows it.

**Promise.** NEW-24 (`unrecorded_seconds` is time that the site was owed; nothing before its right began); NEW-27 (the wall gives the report's counts); between matches a feed is off air.

**Shows.** oslo has the right to two matches only. The only source is killed 4 s before the first ends, and is back 10 s before the second. A report on 21 s of the break has 17.1 s unrecorded
for oslo. The wall has 0. With the source killed in the break: 0. It lasts as long as the source is down, so a night would be charged. `--match` reports are right.

**Cause.** `FeedRecord::expect_where_untold` (src/core/telemetry/account.cpp) owes all the time from the last `on_air` until the source is back, though the new `rested` entry says that it was off air;
and nobody wrote the `excluded` claim at the right's end. For a site with the right to the feed the manual allows this ("has died on air").

**How often.** Every run. Minor.

**Fix.** The source that is back records when the right ended ([match-without-source-is-not-owed](match-without-source-is-not-owed.md)). It also records as `off_air` each break of the plan that
began in its absence, so a site with the right to the whole feed is not charged the night either. The last break is left out if the operator has put the feed on air.

**Weighed and left.** To subtract `rested` would have hidden the end of the match in which the source died, as older records have no `due` entry for it.

**Test.** `OwnEntriesTest.ASourceThatTakesTheLeadSaysWhichBreaksBeganWithoutOne`.

**Cost.** None in frames. Records that were written before keep their figures.

**The first fix was not enough**, and the case still failed. A restarted source takes the date of its rights from the first beacon that it hears, which was 25 s old. So it claimed the site as owed, and took the
feed for on air. The record now goes by the node's own clock, which dates its entries. Only the case shows that part. The host still uses the old date for the rights themselves, until a source leads.
