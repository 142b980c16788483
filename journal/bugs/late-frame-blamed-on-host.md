# A frame that came at its last moment was blamed on the host

Found by a run of CI under the sanitizers.

**Showed.** `RealWall.ARegionThatIsCutOffIsToldOnceWithTheDecodersCount` had the first frame after the cut logged as `this host woke too
late`, with no stall seen.

**Cause.** An edge accepts a frame that is whole at any time within its window. One that is whole in the last moment misses the write, by
the edge's own work on the backlog around it. Every frame that missed its write was put down to the host. This is read from the code and
shown in virtual time; the failure itself was not seen again.

**Fix.** A frame that reached the host within 10 ms of its deadline, or at the end of an outage, has the cause that it would have had if it
had not come. The test is unchanged.

**Tests.** `PlayoutTest.AFrameThatComesAtItsLastMomentAfterACutIsTheCutsLoss` and `AHostThatNeverStallsIsNeverBlamedForAFrameThatComesLate`.

**Cost.** No frame: only the cause in the log changes.
