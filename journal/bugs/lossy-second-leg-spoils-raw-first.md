# A lossy RTP leg spoils a whole raw UDP one

**Found by** an independent check of connectors. 0.3.0 has it too.

**How it showed.** The first leg was raw UDP and lost nothing. The second was RTP, 5 ms behind, and lost 2%. About a third of its losses went on air.

**Cause.** A raw leg may fill a hole only if its count is confirmed at the hole's far end. `LegMerge` credited a match only to the leg that brought the second copy, so a raw leg that was ahead was never confirmed.

**Fix.** `LegMerge::next` compares the raw leg's datagram with the one beyond the hole, whichever came first. With a raw second leg the causes are [others](raw-leg-loses-picture-spoils-other.md).

**Tests.** `WholeRawLeg.*` tries both orders, both transports and five lags. 29 of its 40 cases failed before the mends of these two bugs. The script is `inputs/lossy-second-leg-spoils-raw-first.py`.

**Cost.** None seen.

The script failed in two runs during which the machine's load was over 250 and the source logged late input, and passed in the other two runs with the fix.

## Simulated cost

These figures are for this mend together with that of [short dropouts](short-dropouts-billed-as-played.md), on seeds 7700001 to 7700080 with any options.

| worlds | frames missed, before and after | worlds with a wrong answer |
| --- | --- | --- |
| `mixed` | 3,410 and 3,404 of 1.2 million | 1 and 0 |
| `takeover` | 7,672 and 8,016 of 1.3 million | 8 and 10 (7700047 and 7700077 are new) |

Of the listed worlds, `splits` 31 and 41300120 now pass, and 9700079 misses 24 frames for 36 but has one more kind of breach. `mixed` 282, which passed, now has 47 unlogged skips at each edge.
It has a still picture on three legs of two muxers, and we did not trace it. We kept the mends, since the old bug took only one lossy leg.
