# A site's page hid three faults

**Found by** an independent check of the pages in Chromium.

**Showed.** With the source dead, matches and rights were empty. An edge that died before its match read as one that ran. A report with 14 s unrecorded said "No gap is on record".

**Cause.** The failure of `site-status` ended the refresh. Only the rows of nodes said whether an edge with no right checks in. Unrecorded time is in no list of gaps.

**Fix.** The schedule is shown first. The rows of sites have `standing_by`, and so has `site-status`. The report names its unrecorded time.

**Test.** `wall.site-page`, `api/status-tells-what-is-down`, `StatusJson.SaysWhetherASiteWithNoRightYetStandsBy`.

**Cost.** None was seen.
