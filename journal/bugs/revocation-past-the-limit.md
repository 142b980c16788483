# The 2,049th revocation was dropped

Found by an independent check of the operator's tools.

**Cause.** `plan` had no check, and a full node took no revocation from a peer either.

**Fix.** `plan` refuses, and writes nothing. A node takes up to four times the limit from its peers, so two sets that filled up
apart come to agree.

**Tests.** `PlanTest.RefusesARevocationThatNoNodeHasRoomFor`, `ControlTest.TwoFullSetsComeToHoldEachOthersRevocations`.
