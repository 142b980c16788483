# `plan` passed a region that matched nothing

Found by a review of the code.

The edge lost its region's rights with no word. `plan` now refuses a near miss, and warns of any other.
`PlanTest.RefusesOrPointsOutEverySlipInARegionThatHasRights` holds it.
