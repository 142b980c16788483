# A hub that could not listen made an outage `theirs`

**Found by** an independent check of statements, with `billing/deaf-hub-is-theirs`.

**How it showed.** A taker hung up at one hub and called the other, whose port was taken. 15.6 s were signed as `theirs`.

**Cause.** No entry told a port that had failed from one that nobody called.

**Fix.** Such an output's gaps have the cause `its port could not be opened`, which ends `theirs` as a call does. The time is `unknown`, since nobody saw whether the taker called.

**Test.** `Blame.AnAbsentReceiverIsTheirsOnlyIfItHungUp`, and the script.
