# A grant in a source's outage excused ten seconds of it

An independent check of the mend of `right-changed-in-outage-bills-site` found this regression.

**Showed.** Of 12 s with a right and no source, 9.2 s were `joining_seconds`.

**Cause.** The mend dates such a grant by when the edge heard of it, and every start of a right earns time to join.

**Fix.** Only the starts that a source has noted earn it. It costs nothing.

**Tests.** The script of this name, and the account's test of a grant in an absence.
