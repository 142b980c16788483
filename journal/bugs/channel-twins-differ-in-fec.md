# Twins that had been joined sent different FEC

**Found by** an independent check of connectors.

**Showed.** 0 of 125 column datagrams were alike. All 125 now are.

**Cause.** They agreed on 16 bits of the count, and the matrix goes by all 64.

**Fix.** [Twins that compare](../twins-compare.md), which has the cost.

**Tests.** `connectors/channel-twins-differ-in-fec`, `ChannelTwins.WhateverEachMissesNoNumberHasTwoContentsAndTheyComeToAgree`.
