# Twins came to different HLS names with no trouble shown

**Found by** an independent check of a match day.

**Showed.** One was cut off for 5 s as a new turn of the same feed began.

**Cause.** Each counted afresh from the first frame that it had, and took itself to be sure.

**Fix.** Only the turn's first frame makes a host sure. [Twins that compare](../twins-compare.md), which has the cost.

**Tests.** `matchday/twins-part-in-silence`, `ChannelTwins.WhateverEachMissesNoNumberHasTwoContentsAndTheyComeToAgree`.
