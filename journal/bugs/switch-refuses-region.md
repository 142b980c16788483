# switch-refuses-region

**Found** by an independent check of channels and viewers, on real processes of `4bfc606f`.

**How it showed.** `switch` refused a region that held no right.

**Cause.** The table lists a region as a site only while it has rights.

**Fix.** The region is looked up in the plan's hosts. See [the design](../schedule.md).

**Tests.** `tests/cases/matchday/switch-refuses-region.py`, and `Switches.ARegionNeedsNoRightsOfItsOwn`.
