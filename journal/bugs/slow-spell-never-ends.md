# A slow spell held an edge at that rate for good

Found by an independent check of the core. After 8 s at 0.2 Mbps, edges missed every frame for minutes on a whole line.

**Cause.** `LineCapacity` saw only steps of 25 packets or more, and a limit under 50 packets a second allows none. So the limit stopped the traffic that
could have lifted it. Above that rate it grew by 12% a round trip, which took 4 to 7 s.

**Fix.** A limit that starves the feed is tested again in three ways. Thin steps count towards its growth. It goes when the gaps between packets show a line
twice as wide as while it held; no pair getting through at all counts as narrow. And its growth compounds while the line takes all.

**Tests.** `Restart.AnEdgeIsBackInTimeAfterItsLineHasBeenSlow`, and two of `LineCapacityTest`.

| 100 simulated worlds each | before | after |
| --- | --- | --- |
| An edge's line at 3 to 100% of the feed for 2 to 10 s: frames missed afterwards | 15,147 | 72 |
| The same: back after more than 2 s; slowest | 30; 12.6 s | 4; 2.4 s |
| A line that stays at 0.4 to 1.6 feeds: share that can be decoded | 66.2% | 66.0% |

**Wrong guess.** Comparing the gauge with its own earlier readings was not enough: the thinnest lines drop one packet of every pair, so there were none.
