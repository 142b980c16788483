# An ordinary cut undid an applied plan for good

Found by an independent check of the operator's tools.

**Cause.** Every change was on trial, even a token, and a part that was given up was never tried again.

**Fix.** Only `join`, `listen`, `lines` and `public_address` are. If the set stays away for 5 s after the host has gone back, it
takes the part again. A renewed key is kept either way.

**Test.** `PlanFollowerTest.ACutUndoesOnlyAPartThatMayHaveCausedIt`.

**Left.** After such a change, a cut that ends within those 5 s still undoes the part; the wall says so.
