# A recording's failing share undid the plan

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** An edge restarted while the share of a planned recording gave errors. It dropped its whole part for good, and ran by the file of its installation. If the share hangs, it does not start.

**Cause.** `check_paths` follows links on disk, and the start took its error for a fault of the part.

**Fix.** Links are followed as far as the disks answer, so a failing share counts like one that is not mounted. A link on it is then not seen, as was already so for the unmounted one.

**Left.** The hung share still holds up the start. Judging a stored part by its text alone was rejected on paper: a sealed feed's paths are first seen at its grant, and would never have their links followed.

**Tests.** `PlanFollowerTest.AFolderThatGivesErrorsIsNoFaultOfThePart`, and the case of this name. With `hung` it is an expected failure.
