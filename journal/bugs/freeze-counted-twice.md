# Part of a freeze was counted twice

**Found by** the seeded test of the report against the decoders.

**Showed.** A site that lacked 190 frames was charged 258, and 4.4 s unrecorded besides.

**Cause.** The frames of the last tick before the freeze were noted after it, as if just played. The gap's numbers then had half a second to fit into,
and the rest was counted again by time.

**Fix.** A frame is taken to have played at its deadline, within the two ticks.

**Test.** `OwnEntriesTest.AFreezeJustAfterAFrameIsDatedFromThatFrame`.
