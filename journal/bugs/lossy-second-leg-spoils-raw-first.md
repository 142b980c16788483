# A lossy RTP leg spoils a whole raw UDP one

**Found by** an independent check of connectors. 0.3.0 has it too.

**How it showed.** The first leg was raw UDP and lost nothing. The second was RTP, 5 ms behind, and lost 2%. About a third of its losses went on air.

**Cause.** A raw leg may fill a hole only if its count is confirmed at the hole's far end. `LegMerge` credited a match only to the leg that brought the second copy, so a raw leg that was ahead was never confirmed.

**Fix.** `LegMerge::next` compares the raw leg's datagram with the one beyond the hole, whichever came first. With a raw second leg the causes are [others](raw-leg-loses-picture-spoils-other.md).

**Tests.** `WholeRawLeg.*` tries both orders, both transports and five lags. 29 of its 40 cases failed before the mends of these two bugs. The script is `inputs/lossy-second-leg-spoils-raw-first.py`.

**Cost.** None seen.

The script failed in two runs during which the machine's load was over 250 and the source logged late input, and passed in the other two runs with the fix.
