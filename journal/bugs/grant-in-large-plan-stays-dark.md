# A grant said `Done` of a feed that the site did not take

Found by an independent check of the operator's tools.

**Showed.** In a plan of 65 feeds, a granted site got nothing, and `apply --check` found nothing amiss.

**Cause.** In such a plan an edge's file lists only the feeds that the plan grants it. So does that of an edge with `takes`.

**Fix.** `grant` refuses, and says to put the right into the plan. `apply` stops if a file would lose a granted feed. Sealing every feed into every file would let the grant work at once, but makes each plan's entry grow with feeds times edges.

**Test.** `tests/cases/rights/grant-in-large-plan-stays-dark` and `OverThePlan.AGrantedFeedStaysInItsEdgesFile`.
