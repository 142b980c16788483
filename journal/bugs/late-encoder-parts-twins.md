# An encoder that started late parted twins' HLS numbers

**Found by** an independent check of a match day.

**Showed.** They were 74 apart, after one had restarted between two matches.

**Cause.** Neither saw an exact cut, so one ran on and the other counted from the date.

**Fix.** Both count afresh there, and then compare. [Twins that compare](../twins-compare.md), which has the cost.

**Tests.** `matchday/late-encoder-parts-twins`, `ChannelTwins.WhateverEachMissesNoNumberHasTwoContentsAndTheyComeToAgree`.
