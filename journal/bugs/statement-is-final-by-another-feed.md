# A statement was final too soon, or never

**Found by** an independent check of [blame by record](../blame-by-record.md), with `billing/other-feed-makes-statement-final` and `billing/returned-host-keeps-statement-open`.

**How it showed.** With a match's only source dead, a site that played another source's feed got a `final` statement with 75 frames, and later one with 339. And an edge that was down at full time kept its statement open for good, though it was back 4 s later.

**Cause.** A host counted as heard once it had a late enough entry on any feed. But each feed's entries go to its own sources, and a host with no right makes none.

**Fix.** Only the feed's own entries count. A host whose right has ended, in the last day or while it held entries, sends one more once a source has stored all the others: `all handed in`.
It is a `received` entry of no length, which sources of 0.5.0 store and do not show. It bears the date of the feed's beacons, since a host's own may be ahead.

**Not chosen.** A flag in the check-in would need each source to write an entry for every host and feed, and would say nothing of what that source has.

**Cost.** One more entry, and a few parcels, for each host at the end of each right, and after each start for the feeds of the last day. An edge of 0.5.0 sends none, so its statement stays open as before.

**Test.** `Statement.AwaitsAHostUntilItHasHandedInThatFeedsEntries`, and the scripts.
