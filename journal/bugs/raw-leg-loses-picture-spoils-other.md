# A raw UDP leg's loss spoils pictures that the other leg has whole

**Found by** an independent check of connectors. 0.3.0 has it too.

**How it showed.** Two raw UDP legs came microseconds apart, and one lost a picture every 2 s. Six or seven of ten losses cost pictures.

**Causes.** The script showed the first, and the test in virtual time the other two.

1. A datagram without video shows no loss, so it took the lost one's number, and the whole leg was untied for differing. A dispute was settled only by a picture's start that both legs had numbered.
   The lossy leg's next start showed the loss and got no number, so the dispute stayed open until the wrong datagram went on.
2. What a leg had brought before it was trusted was never compared with the other's. Where the two differed, the earlier one went on.
3. A loss of a multiple of 16 packets left the counter in order, so the first-listed leg seemed to have the next picture, and took over from the leg that had the lost one.

**Fix.** A leg wins a dispute once each rival has shown a loss and it has shown none. What then goes on is that one leg's own run of datagrams. Two datagrams that differ under one number
are a dispute, whenever they came. A raw leg does not take over from a working one at a picture whose stamp skips.

**Tests.** `WholeRawLeg.*`: 29 of its 40 cases failed before, 5 with only the first cause and [the RTP leg's](lossy-second-leg-spoils-raw-first.md) mended, and none now.
The script is `inputs/raw-leg-loses-picture-spoils-other.py`.

**Cost.** If both legs lose within one picture, the one whose loss shows later may win, and that picture is skipped.

The script failed in two runs during which the machine's load was over 250 and the source logged late input, and passed in the other two runs with the fix.
