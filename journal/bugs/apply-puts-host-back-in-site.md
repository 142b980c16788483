# A plan put a host back in a site, unforced

**Found by** an independent check of decisions.

**Showed.** `site` had taken the host out. After another person's `apply`, the site's next grant gave it the feed.

**Cause.** The guard listed hosts that leave a site, and not those that join one.

**Fix.** It compares both ways. Two relatives are mended with it: a clock that is trusted again, and a grant to a group or site that changes no edge's rights today.
The first try refused every difference in the grants. An existing test showed that an edge's right may move to a new group, which undoes nothing.

**Tests.** `decisions/apply-puts-host-back-in-site`, `Undoing.AFileUndoesNoCommandButMayAddAHostOnceItSaysTheSame`.
