# A right that a plan gave again fell with the one that it had withdrawn

**Found** by `RandomOperators`, seed 409018, the only failure in 6,440 fresh simulated seeds.

**Cause.** A command granted a right, a plan withdrew it, and the next plan gave it again. Merged with the command's table, the statement kept the command's date, as the weightier.
A table that knew of the command and the withdrawal, but not of the last plan, then seemed to have taken it out.

**Fix.** Of two dates for one statement, one that a crossing withdrawal has overruled comes last.

**Test.** `CrossedNames.ARightThatAPlanGivesAgainDoesNotFallWithTheOneThatItWithdrew`.
