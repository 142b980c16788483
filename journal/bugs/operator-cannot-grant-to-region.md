# operator-cannot-grant-to-region

**Found** by an independent check of billing and the API, on real processes.

**How it showed.** An operator whose token is for the feed `north` grants that feed's match to the region `nordic`, which holds no right yet. Right
outcome: it may, since the match is its own. Oslo then has the match. With the argument `control`, the grant names Oslo.

**Cause.** A first grant to a region states it as a site, and a token with `feeds` may change no site.

**Fix.** Such a token may state a region that has no grant yet, with exactly the plan's edges there, beside a grant to it.

`Scope.ATokenForAFeedGrantsItToAWholeRegionAndStatesNoOtherSite` and `tests/cases/billing/operator-cannot-grant-to-region.py` show it.
