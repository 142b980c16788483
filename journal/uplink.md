# Sharing a server's uplink

## The problem

At `f25bca8` a full server refused newcomers, and an orphan lost round trips finding one with room. With backups that may be asked at any moment,
a refusal comes too late to be of use. But serving everyone evenly lets orphans spoil the frames of edges that had no fault at all.

All figures are simulated, unless they say otherwise.

## The rule

Nobody is refused. Subscribers that fit are *members*, and all others are *guests*. Members first get what they cannot do without, then guests do, and
only then does anyone catch up with time in hand (`6f9bd33`, `c37e47a`, `36a14f9`).

| what failed first | why |
| --- | --- |
| members served in full before any guest | A member that was catching up with time in hand starved guests at their deadline. |
| a share for every subscriber | A dead child held its share for a second, exactly while its neighbours needed it. |

## How much uplink a relay needs

`found/tight-42` gives each relay 42 Mbps, which is about 1.3 feeds for each edge that it has after another's death. It keeps every promise in 29 of 100 seeds. The orphans
all catch up at once, over lossy paths, so 1.3 feeds leave almost nothing beyond the feed and its repair. At 46.4 Mbps, or 1.45 feeds an edge, it
kept them in 98. That figure is now one constant, which the doctor and the wall both use.

## A debt that stopped a takeover

The independent audit killed a leading source on real processes, and every edge lost 37 to 67 frames. The simulator had never shown it. The standby also led a
second feed, so its stated uplink was divided by need, and the feed for which it only stood by got about 0.3 Mbps. Our reading of its counters is that
its small messages came to more than that for two minutes, and the token bucket kept the whole debt: it sent almost nothing for half a second, and then 52 Mbps.
We did not reproduce it in the simulator, where both feeds have one leader.

Two rules were wrong (`a9b040f`). A line forgets what has left it, so a debt is now at most 50 ms. And a feed that needs nothing now may be asked to fill in at
any moment, so half of the spare rate is spread evenly.
