# A site that left the plan while the source was down was charged for later matches

**Found by** an independent check of the operator's tools.

**Showed.** It had all of the next match as unrecorded.

**Cause.** Only a source that knew a host could end its debt.

**Fix.** A leader with a plan ends its claims with a roll call, which ends the debt of each host that an earlier plan had and this list
lacks. Ending that of every host not named would excuse a dead edge that no plan lists, whenever the source restarts.

**Test.** `AsRunTest.ARollCallEndsTheDebtOfThoseWhomThePlanHasDroppedAndOfNoOther`.

**Left.** Without a plan, a host that is revoked while every source is down stays owed until that day and the next have passed.
