# An apply that lists a revoked relay keeps operators from being revoked (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/apply-makes-revoked-relay-awaited.py` shows it, as an expected failure.

A gap in 898a806; the program in before/ passes: after a relay is revoked, an `apply` that still lists it makes `revoke` of an operator be refused again, and her key goes on working.
Promise: docs/security.md, revoking an operator; journal of 898a806, it waits for no relay that can never answer.
Shows: revoke south; apply an unrelated edit (it takes effect, exits 1, and says to take south out of the plan or give it a key); revoke anna is refused: "Run this beside a node that is linked to every source and relay". Her `withdraw` then darkens oslo.
Cause: control.cpp:263 waives a host only if its revocation is no older than max(planned_at, applied_at); that apply moves the date without giving the host a key.
How often: 2 of 2. Control (no apply) passes 2 of 2. Both refusals are said aloud, and apply names the way out.
