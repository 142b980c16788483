# The return of a standby without input cost the sound side frames

- **Found by** an independent check of the core: 30 frames missed and 148 logged, at a site with no fault.
- **Cause.** Cut off, the standby had taken the lead. At the meeting it moved a second of numbers above the working leader, which gave way and then had to take over again.
- **Fix.** A leader with input does not give way to one without, but goes on at once in a higher epoch. One without does not move above one with.
- **Test.** `InputLoss.AStandbyThatLedWithoutInputCostsTheOtherSideNothingOnItsReturn`.
