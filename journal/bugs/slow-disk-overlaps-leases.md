# A slow disk let two leases overlap

**Found by.** A review of the limits, by reading. Four runs with a hung `fsync` did not show it.

**How it showed.** In `lease`, a source with a disk of 3 s voted across a fence, restarted on the other side, and was elected at once.

**Cause.** A timer of 0.55 s stood for the disk's answer.

**Fix.** A source shows its siding once the disk has it. While its disk stores nothing, the other's fence does not end.

**Test.** `HaveNoTwoHoldersWhenASourceForgetsItsVote`, a third of whose worlds now have such a disk.
