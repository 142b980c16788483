# An outage of a feed that was taken by name was billed as standby

**Found by** independent checks of hubs and of a record of clients: `idle-hub-hides-takers-outage` and `hubs-upgrade-is-billed-as-standby`.

**Showed.** A taker was dark for 12.2 s, and its statement had 0 frames missed and 12.2 s of standby.

**Cause.** Whether a receiver had had the feed by name was one process's memory. Another hub, or the next process, recorded standby, and that outweighed a gap.

**Fix.** A host's entries say `by name` while the feed has a decoder of its own there. The account applies that to the whole site (`by_name.cpp`). For a taker it lasts until the right ends, and for an edge until that edge says otherwise, so twins with unlike outputs are covered too.
The mark is in the entry's `message`, which sources of 0.5.0 store as it is. A separate entry was ruled out, since it could be lost or lie in a day that is not read.
The leader's wall reads the same mark in each report's growing entry, so it shows such a site as dark.

**Test.** `RandomDays`, `ClusterView.AHubThatStandsByDoesNotDeliverAFeedThatItsTakerHadByName`, and both scripts. The first now has 11.2 s missed and 1.1 s unknown.

**Cost.** 20 bytes in each entry of a host with a decoder. Records of 0.5.0 have no mark, and are counted as before.
