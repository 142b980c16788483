# An `apply` that removed an operator and was cut short left no rights stored

Found by an independent check of the fixes to rights. The next restart of a server brought back those of its file.

**Cause.** The revocations went first and the table last, so hers fell with nothing to replace it.

**Fix.** Operators' revocations follow the table. It is handed in again after them, since hers may have kept it out.

**Test.** `ApplyTest.RevokesAnOperatorOnlyAfterItsTableAndWithEverySourceOrByForce`.
