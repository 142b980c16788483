# An apply that lists a revoked relay keeps operators from being revoked

**Found** by an independent check, whose report follows. `tests/cases/decisions/apply-makes-revoked-relay-awaited.py` shows it.

A gap in 898a806; the program in before/ passes: after a relay is revoked, an `apply` that still lists it makes `revoke` of an operator be refused again, and her key goes on working.
Promise: docs/security.md, revoking an operator; journal of 898a806, it waits for no relay that can never answer.
Shows: revoke south; apply an unrelated edit (it takes effect, exits 1, and says to take south out of the plan or give it a key); revoke anna is refused: "Run this beside a node that is linked to every source and relay". Her `withdraw` then darkens oslo.
Cause: control.cpp:263 waives a host only if its revocation is no older than max(planned_at, applied_at); that apply moves the date without giving the host a key.
How often: 2 of 2. Control (no apply) passes 2 of 2. Both refusals are said aloud, and apply names the way out.

**Fix.** The plan's date only stood in for that of the host's key. `plan` and `apply` now note in the table when each source's and relay's key was issued, and a host is not waited for if that key is revoked.
A table of an earlier release has no such dates, and is read as before.

**Test.** `ControlTest.NorForOneThatALaterPlanLeftWithThatKey`.

**Cost.** The table grows by a name and a date for each source and relay, at its end, where earlier releases do not read.
