# What a revoked operator had applied stayed in force

Found by an independent check of the operator's tools.

**Cause.** A host gave a part up only for another part.

**Fix.** If none follows within 5 s, it returns to what the admitting key applied last, or to its own file, and says so on the
wall.

**Test.** `ApplyTest.WhatARevokedOperatorHasAppliedEnds`.
