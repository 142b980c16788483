# A restarted source forgot a dead site that no plan lists

**Found** by an independent check. `tests/cases/account/restarted-source-forgets-dead-site.py` shows it.

**Showed.** With hosts admitted by hand, rome lost its right and was switched off, and the only source was restarted. After a new grant, rome had 0 missed and 0 s unrecorded in 20 s.
A site that was revoked after the restart was billed on.

**Cause.** The report goes by the last claim for an edge, and a source makes claims only for the edges in its view. A restart refilled the view from the plan or from another source, but not from the source's own record.

**Fix.** A source that first leads without a plan reads the end of its record, and takes in each edge that has a claim of the last 12 hours, which is as long as a running source remembers one.

**Tests.** `TelemetryTest.ARestartedLeaderWithoutAPlanStillSaysWhatADeadEdgeIsOwed`, and `ARestartedLeaderDoesNotExpectAnEdgeThatHasLeft` against the opposite mistake.

**Cost.** Such a source reads its newest record files once. A restart no longer clears a dead site from the wall: revoke it, or withdraw its right.

**Left.** The record does not say which key an edge had, so one whose name was ever revoked is not recalled. Nor is one that was owed nothing at a time for which the present table gives it the right: that looks as if it had left.
