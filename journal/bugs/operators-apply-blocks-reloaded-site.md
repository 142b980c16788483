# operators-apply-blocks-reloaded-site

**Found** by an independent check of the operator's tools, on real processes.

**How it showed.** An operator applies a plan that only moves Rome's output, and gives the owner that plan. The owner adds a site and a match to it,
and rolls that out as docs/manual/guide.md does, with `plan` and reloads. The owner's plan has all of the operator's change, and undoes nothing. Right
outcome: the servers take it, as under 0.3.0. With the argument `control`, the owner has applied the first change.

**Cause.** A file that did not know the last plan could differ from it in nothing, since what it adds may be what that plan removed. 0.3.0 passes, so
this was a regression.

**Fix.** The log shows what the unknown plans removed. A file that only adds matches, feeds and hosts, and none of those, is taken. If a renewal has
wiped out the unknown plan's entry, it is still refused.

`ThreeServers.AFileAddsToAPlanThatItDoesNotKnowButPutsNothingBack` and `tests/cases/decisions/operators-apply-blocks-reloaded-site.py` show it.
