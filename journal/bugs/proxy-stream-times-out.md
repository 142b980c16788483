# With one twin dead and the other cut off, the example proxy failed new streams

**Found** by an independent check of the fix for [proxy-stream-from-cut-off-twin](proxy-stream-from-cut-off-twin.md), which caused it. One of four viewers got a 504.

**Cause.** The second pass followed a 502 or 503, but a dead host that is tried last gives a 504.

**Fix.** It follows that too.

**Test.** `Players.NginxLeavesAStreamWithAnEdgeThatIsCutOffIfTheOtherIsDead`, and `tests/cases/viewers/proxy-stream-times-out.py`.
