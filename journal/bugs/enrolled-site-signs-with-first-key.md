# An enrolled site signed statements with its first key

**Found by** an independent check of the operator's tools.

**Showed.** A backup of the plan's folder gave the very key that a packaged edge signed with.

**Cause.** `statement` read the key file, which such a host may not replace.

**Fix.** It takes the key that the node runs with, and refuses if it cannot read which that is.

**Test.** `tests/cases/fleet/enrolled-site-signs-with-first-key.py`.

**Cost.** Such a site's public key for statements changes once. The sources' key does not.
