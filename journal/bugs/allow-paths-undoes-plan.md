# Adding `allow_paths` with an empty line undid the applied plan at that host

Found by an independent check of the operator's tools. The output went back to its first address, a leaked token worked again, and nothing was said.

**Cause.** Whether the host's own file had changed was judged by its text, less the lines that begin with certain keys.

**Fix.** Files are compared by what they parse to, here, in `plan` and in `apply`'s receipts. When an edit does set an applied plan aside, the log and the reload say so.

**Test.** `PlanFollowerTest.OnlyAChangeOfMeaningInTheOwnFileSetsAnAppliedPlanAside`.

**Cost.** To put a file's tables in another order is no longer a change.
