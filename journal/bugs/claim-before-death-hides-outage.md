# A claim just before the death of all hosts hid their outage

**Found** by an independent check, whose report follows. `tests/cases/account/claim-before-death-hides-outage.py` shows it.

Also before (3980bff and 127d571 were meant to mend it, and do not on the real system): an outage of all hosts is in no column if any right changed in the source's last 10 s.
Promise: the report accounts for every second on air; the feed is owed while a source has died on air (docs/operations.md).
Shows: another site's right ends; 3 s later all hosts are killed for 20 s. rome's decoder got 393 of 1050 frames; the report has 0 missed and 0 s unrecorded (10.3 of 35 s). There is a remark. Control (no right ends): 25.1 s unrecorded.
Cause: SourceRuns::add (src/app/ops/source_runs.cpp:13) keys runs by (node, boot), but a real source stores its claims under ANOTHER boot id than its on_air entries
(one process: boot 3003497403 has on_air and off_air, boot 4241148105 has owed, excluded and roll_call). So no run has both last_air and last_claim, unfinished() is always empty,
and the claim in `led` ends the debt in expect_where_untold. AsRunTest.ASourcesOwnLastClaimDoesNotEndTheTimeForWhichItsRecordIsLost passes only since it gives both one boot.
Same cause, NEW WITH THE CHANGE: a source that starts over 1 s before its encoder, and never fails, gets the false remark "no source's record here covers START to FIRST FRAME" (until its next claim).
How often: 2 of 2 runs of the script; the control passed 1 of 1. Load average was over 100.

**Fix.** `SourceRuns` joins a boot of time on air to the boot of claims that its node began last before that ended, on the same timeline. Stored records need no change.

**Test.** `AsRunTest.ASourcesClaimsAndItsTimeOnAirAreOneRunThoughTheirBootsDiffer`, for the false remark too.
