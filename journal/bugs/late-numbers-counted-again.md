# Frames were counted by time, and again by their numbers

**Found by** the seeded test of the report against the decoders, in seed 560.

**Showed.** An edge came back from a cut to a relay that had lost the source. Its decoder lacked 620 frames, and the report said 826.

**Cause.** The relay's numbers fell short, so the gap so far was counted by time. The rest of the numbers came with the source, and reached back over
that time.

**Fix.** Numbers that lie within what is counted, and have no time left to fill, are dropped.

**Test.** `OwnEntriesTest.NumbersThatComeInTwoLotsAreNotCountedAgain`.
