# A span that began just after an edge first played excused its outage as joining

**Found** by an independent check, whose report follows. `tests/cases/account/early-outage-counts-as-joining.py` shows it.

Also before, but the promise is new with 302a78c: spans do not add up; up to 10 s of a site's outage is excused as joining.
Promise: "Adjoining spans add up to the whole" (docs/operations.md).
Shows: rome's right begins and it plays; 4 s later its edge is down for 10 s. Whole: 10.2 s unrecorded, 0 joining. The two parts: 1.2 + 3.0 s unrecorded, and 6.1 s joining. Control (down 8 s later): adds up.
Cause: time_to_join (src/core/telemetry/account.cpp:185) looks for the first played run only in `whole`, which is cut to the span; host.around.before is not consulted.
How often: 2 of 2 runs of the script; the control passed 1 of 1. Load average was over 100.

**Fix.** A start after which the edge has played, by its last run before the span, gives no time to join.

**Test.** `AsRunTest.AnEdgeThatPlayedBeforeTheSpanIsNotJoiningInIt`.
