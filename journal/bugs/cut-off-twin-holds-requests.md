# A cut-off twin holds players' requests for up to 12 s

**Found** by an independent check of the clients, while the fix for [proxy-waits-for-dead-twin](proxy-waits-for-dead-twin.md) was being written.

**Cause.** An edge holds a request for its very next part for three target durations, and the example proxy waited with it.

**Fix and test** are that bug's: the proxy's first pass gives an edge 500 ms. In the script the longest request now takes 0.5 s.

**Left.** The edge itself still holds such a request, since a refusal would end the players of an edge with no twin in a cut that they could have sat out.
