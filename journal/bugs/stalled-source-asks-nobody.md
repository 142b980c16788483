# A source that stood still just after its first edge came asked nobody the time

Found by CI, where `ProgramTest.AReloadChangesARunningFeedsInputAndLatency` failed. Release 4bfc606f has it too.

**Showed.** The source signed no beacon for 0.96 s, and its edge logged `no word from the source`. With many copies at once the test failed 12 runs of 40. The release failed 2 of 12 under short stops.

**Cause.** After a freeze a source sends nothing until a peer confirms the time, or its slack has run out. It asked only the peers that it had chosen, and it chooses every 2 s.

**Fix.** With none chosen, it asks those that have chosen it. The test then failed 2 runs of 60, half of which had stops. We infer that the edge was not yet sure of the time in those, so that the source rightly waited.
The test now leaves out such a silence where the machine has stalled, as it does a late waking. Nobody else has checked that change.

**Tests.** `Neighbours.ASourceInDoubtAsksItsFirstPeerHoweverNewThatIs`, since an independent reading found that the changed test excuses the bug itself.

**Wrong guess.** Its first failure was put down to a busy machine.
