# A relay with no path to the source did not draw a feed through another

Found by an independent check of the controls. The far relay asked others for a feed only once a child had chosen it, and no child chooses a relay that has nothing.

**Fix.** Relays' hellos say which feeds' sources they can reach, and through how many relays. One with no link to the source asks those that can reach it, chosen or not. A feed
that nobody reaches wakes no other relay. It costs 9 bytes a feed in each hello between relays.

**Test.** `FeedsTest.ARelayWithNoPathToTheSourceDrawsThroughOthersHoweverManyFeedsAreIdle`, on a chain of three relays.
