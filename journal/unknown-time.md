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

## What an independent check left

**Counts by time with lumps.** On real processes, with `ffmpeg -re` and the only source killed, three reports had 744, 732 and 604 frames missed for times that hold 727, 723 and 590. The edge's own pace was 7 to 10% off, and ten seconds of played entries up to 3%.

| option | result |
| --- | --- |
| Take the pace from the pictures' time stamps | Not built. Scrambled streams have none, stored records lack it, and the stall's ends would still be a lump out |
| Measure over a longer time | Not tried. It follows no change of rate, and an outage can come early |
| **The end of the time is unknown, by as much as lumps can move the count** | Chosen. That is twice their unevenness, and as much again for each length of the sample. The same records now give 667, 677 and 537, with 3.0, 2.2 and 2.6 s unknown |

It applies only where the unevenness is over 100 ms and over a frame. Known numbers stand, as before. An edge that has never played counts by the source's pace, so the source now records its lulls too.
My first form counted any lull, and one hold-up of the first frames then made half a second unknown in `Record.*` (simulated). Only lulls that follow each other count.

**Holes.** A leap to a quicker leg loses pictures and no capture time, so no column could hold it.

| option | result |
| --- | --- |
| Add the pictures' time to `unknown_seconds` | Not built. Their number is mostly unknown, and a match's times would no longer add up to its length |
| Call the next frame unknown | Not built. It was played |
| **A column that counts the places, with a remark** | Chosen. An edge records at most one a second, since an encoder with a varying rate can leave one at every frame |

The wall does not show holes. It shows the source's change of leg.
