# Revoking an operator also undid the owner's applied plan, at a host that had been down for it

Found by an independent check of the operator's tools. The host went back to the file that it was installed with.

**Cause.** Servers kept only a host's latest part, so it had never seen the owner's.

**Fix.** The admitting key's last part is kept beside an operator's. The table says which that is, so that one from an aborted `apply` does not pass for it. The host still waits
5 s for a plan that is being handed in.

**Test.** `ControlTest.TheOwnersLastWholePlanOutlastsThatOfAnOperatorWhoIsRevoked`.

**Cost.** Servers hold twice the parts once an operator has applied. A host goes back to the owner's plan, not to another operator's.
