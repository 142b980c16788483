# An upgrade ended a relay's drain

**Found** as a lead by an independent check of the operator's tools, and then reproduced.

**How it shows.** A drained relay was `live` again 5 s after `upgrade`. A drain lasts until the relay restarts.

**Cause.** The drain was no part of what a host hands over.

**Fix.** It is now, and the new process drains before it opens a feed.

**Left.** 0.3.0 does not hand it over: `upgrade-from-last-release-ends-drain.py`.

**Test.** `tests/cases/upgrade/upgrade-ends-drain.py`. There is none in virtual time.
