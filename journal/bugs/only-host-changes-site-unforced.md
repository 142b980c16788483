# A site's only host was moved to another site, unforced

**Found by** an independent check of decisions.

**Showed.** `site oslo oslo rome` said `Done`, and rome got oslo's feed.

**Cause.** A site whose only host bears its name is not among the table's sites, where the guard looked.

**Fix.** It looks at the plan's hosts too.

**Tests.** `decisions/only-host-changes-site-unforced`, `RightsCommands.ASitesOnlyHostMovesToAnotherOnlyByForce`.
