# A figure that nobody saw is unknown, and known numbers stand

## Lumps

**Problem.** With `ffmpeg -re` on a transport stream, an independent check saw a source's restart billed at 118 frames of 409. The edge left frames under 1 ms apart out of its pace.
The account then found the new source's numbers too many for the time, and put its estimate in their place.

| option | result |
| --- | --- |
| Always take a new source's numbers | Not tried. They pass over a night with no input |
| Count every frame in the pace | Needed, but one second of lumps can pass for a change of rate: 33.8 ms for 40, simulated |
| Let the edge say how uneven its frames were, and widen the doubt by that; take the pace from the played entries where they do not bear out the edge's | Chosen, with the row above. The script logs and bills 231. It mends stored records too |

**Wrong guess.** The source's own count was a third witness. After a freeze it holds the frames of its socket, and agreed with the false pace: 681 for 573, simulated. It now counts only if a side is lacking.

## Unknown time

**Problem.** Several rows billed as played or missed what nobody had seen. Each finer answer would have been one more guess.

**Choice.** One new column, filled in one place (`Accountant::settle`). [The manual](../docs/reports.md#what-is-unknown) lists what goes there.

| for an SRT receiver with `arq:never` | result |
| --- | --- |
| Played, as in 0.4.0 | 481 played where the decoder got 323 |
| A warning, or another `played_means` | Not tried. The figure would stay false |
| **Unknown, with a warning** | 0 played and 0 missed where the decoder got 344 of 480 |

**Cost.** Such a receiver has an availability of 0 on a perfect path. A starved SRT receiver's frames are unknown and no longer missed, even where it surely got none.
An edge that is cut off counts no missed frames by itself until it has their numbers.

A revoked key's folder had been `sealed`, then `unchecked`, which [fell on plain use](bugs/revoked-key-seals.md), then `sealed` again. It now has a word of its own, and keeps its figures and exit status.

## Where the two lines of work met

The random test of the bills failed once the sources' new rules were merged in. Both causes were old rules that had rested on the sources' former habits. The figures are simulated.

| cause | showed | mend |
| --- | --- | --- |
| With two sources, the first frames on air are counted in a lump, and the source left that lump out of its count. An edge that has never played takes its pace from that count | 490 frames missed for 494 | An entry counts just the frames of its own time |
| One picture that a dropout had cut short dated all of the stall's numbers at its start, even those that a thawed source counted at its end | 385 frames were missed in a time with no input, and their own time was unrecorded as well | Only numbers that were logged at once come before the pause |

**Wrong guess.** `alerts/cut-off-standby-silences-overrun` seemed to fail too. It does so with a copy of the program outside its tree, beside which the rig finds no `packaging/alerts.yml`. With the built program it passed.
