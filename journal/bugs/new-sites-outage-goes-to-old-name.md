# An edge's first site was not billed until its restart

**Found** by an independent check, whose report follows. `tests/cases/account/new-sites-outage-goes-to-old-name.py` shows it.

When `apply` gives an edge its first `site`, its frames and its outage go on being billed to its own name until it restarts; the site's row shows no loss.

**Promise.** CHANGELOG: the report bills "a moved host to the site that it was of". That holds from one named site to another (control), but not from the default,
which docs/configuration.md says is "the edge's name". `apply` does list the host under "Restart (site)", in both cases.

**How it shows.** rome has no `site`. `apply` makes it the only host of south, and gives the feed to south alone; rome plays on by that right. 16 s later its host is dead for 12 s.
The report: `south` 297 played, 0 missed, 0 s unrecorded; `rome`, which is no site any more, 640 played and 12.8 s unrecorded. Control: south 705 played, 14.3 s.

**Cause** (by reading). src/core/telemetry/cluster_view.cpp:201, `place`, returns at once if `given_site` is empty, so `planned_site` is not used and the claims keep the edge's name.

**How often.** 3 of 3; control passes.

**Fix.** A host that names no site is of the one that the plan gives it, as is one that names a site that it has left.

**Test.** `ClusterView.AHostThatNamesNoSiteIsOfTheOneThatThePlanGivesIt`.
