# An input that turned to padding kept the lead

Found by independent checks, for a source and for a leg (`first-leg-goes-empty`). Mended by judging both by their pictures: see [legs.md](../legs.md).
`Takeover.AnotherEncoderTakesOverFromOneWhosePicturesHaveStoppedUnlessItsOwnHaveToo` and `EmptiedLeg` hold it.
