# Removing the last right opened every feed

Found by an independent check of suspected bugs.

**Showed.** A site that had bought nothing played, and `apply` exited with 0.

**Cause.** A plan with no `[[rights]]` grants everything, and that was said only afterwards.

**Fix.** If the set is not open already, `apply` needs `--force`, and `plan` refuses until the plan says which is meant.

**Test.** `suspects/removing-last-right-opens-every-feed` and `PlanTest.TakingAllRightsOutReplacesTheTableThatNodesHold`.
