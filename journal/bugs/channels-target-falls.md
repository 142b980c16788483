# A channel's target duration fell below its listed segments

**Found by** reading the code against the HLS specification.

**Cause.** The playlist took each feed's own target at the cut.

**Fix.** The target stays until the longer segments have left the list.

**Test.** `ChannelMarks.TheTargetNeverFallsBelowASegmentThatIsListed`.

**Left.** HLS wants a target that never changes. That would need the longest group of all the feeds that a channel will ever carry.
