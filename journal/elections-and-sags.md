# The wait for an election, and lines that sag

This goes on from [seats.md](seats.md) and [short-lists.md](short-lists.md). All figures are simulated frames missed at sites. Names in capitals are switches in [a patch](trials/brims-and-dips.patch).
"World 53" is `worlds feeds --seed 8800053`. The causes were found by printing each node's ladder, each server's seats and each line's meter.

## Takeovers had grown worse

Of `takeover` 8800001 to 8800120, 96 kept every promise. **A wrong guess** was that lent seats had done that. The lease had.
A hot standby signed spares with no votes, up to 400 ms late. It then opened its epoch, and signed nothing for a round trip to most of the roll. The two delays added up.

It now signs on until its spares would have had to stop, which the old leader allows for anyway.

| | before | after |
| --- | --- | --- |
| 159 of those and the next worlds, mostly the small ones: kept; missed | 126; 1,214 | 134; 978 |
| `found/far-voters`, six seeds: failovers that lost nothing | 0 of 18 | 18 of 18 |

**The first form gave a wrong answer** in `splits --any-options` 7700169. The standby, on the smaller side, signed up to a loss of its input, and its edges' RTP numbers stayed 889 above the others'.
It now stops beside any break, as a spare does. Of 150 such worlds five were then wrong, with the same breaches as without the change.

Nearly all of the 25 worlds that still broke lose frames at an edge whose line is two to four feeds wide, in heavy jitter or behind a download. [Earlier trials](clumps.md) did not cure that, and we made no more.
Relays that lose a source together often choose each other, and undo the loop 100 to 500 ms later. That showed in five traces, but four of those worlds were whole once the wait had gone.

## Lines that sag

Of `feeds` 8800001 to 8800100, 23 broke a promise. Thirteen flooded a line, and four in which the source's line sagged held three quarters of the missed frames.

| cause | rule |
| --- | --- |
| A limit near the feeds' need passed for a new dip every 1.5 s, and each dip is offered 1.3 times its rate | A dip is a fall of a fifth below the known rate, and a queue shows that it goes on (`DIP`) |
| With few packets, loss behind a common queue was put down to single paths, so limits were a fifth too high | It counts in full (`QL`), and fails a trial (`TQ`) |
| Two or three children set no limit, and nor did a policer that only keyframes overflow | The same rate twice is a limit. A newcomer lifts one that few bore out (`BRIM`) |
| Bold trials lost up to half of all feeds' packets for 200 ms | There are none after a dip that leaves room for some feeds (`MILD`) |
| A source with one relay flooded its line until edges came to it | That relay's queue begins a dip (`SOLE`) |
| Offers took 11 to 25% of the line | Every third beacon is passed on (`BEAC`), and the rest counts against fitting well (`OTH`) |

| with | world 53, four seeds | all 100 worlds: missed; kept; flooded |
| --- | --- | --- |
| none | 5,830 | 10,723; 77; 13 |
| `DIP`, `QL`, `BRIM` | | 11,817; 76; 10. One world lost 1,819 to a fault of the lease, since mended |
| and `OTH` | 5,292 | |
| and `BEAC` | 4,634 | |
| and `MILD`, `TQ` | 3,424 | |
| and `SOLE` (chosen) | 1,302 | 6,443; 77; 7 |
| and the operator's order whenever the line has overflowed (`ORD`) | 1,565, and two floods in `source-sags-to-the-least` | |

So fewer frames are lost, and **no more worlds are whole**. Those are the worlds that the rules were made on. Five of the six worst of 60 fresh ones lost less than before, and one more. World 47, whose relays are short with no fault, gained from nothing.
The last column was measured with `BEAC` and `OTH` on stated lines too, and with the lone edge's list below. They then seemed to cost `arena` a frame or two in more seeds, so they now hold only under a measured limit.
Slower probes from nodes without a seat (`SPACE`) gained nothing.

**A relay that starved its one member kept the source's only seat**, since it was no dead end while it had a member. It is one now if its line has overflowed and that feed does not fit well.
In 24 seeds of `found/dead-end`, 968 missed frames became none.

## A lone edge

Its list has no reserve relay, since the source is its reserve. But among five relays or more it never measured the source, so it lost 20 frames in `far-ground-worse` 203 when its region was cut off. It does now.

An unlisted relay could draw a feed for 3 s after the last edge had let it go, since it heard of that only by the next slow probe. It is now told at once.

## Where `package`'s bytes go

Five sixths of its feeds' bytes are for the centre alone. Each such feed is sent four times: to the standby, to two relays and to the centre. Heads and losses add a tenth.

| list of a lone edge | wire |
| --- | --- |
| two relays (kept) | 3.77 in the first 2 s of `package`; 2.99 with seven of its feeds |
| one relay and the standby ([the patch](trials/standby-for-a-lone-edge.patch)) | 3.43; 2.68 |
| the standby alone | about 2.25 (calculated; not built) |

The second was taken out. A second relay still drew the feed in two of six seeds of its own test, which was not traced, and it leaves less cover where the sources are full.
So 2.2 is out of reach while any relay carries those feeds.

## The scarce tournament

It ran once, with only the first change above: 14 of 183,680 frames missed, all at one centre, and at most 2 of any feed. The wire was 1.67. It took 813 core-seconds and 9.3 GB.
The standby had taken 43 of the 48 feeds in the first seconds, when the leader's got through too slowly. So the leader's death moved only five, and the run says little of a whole takeover.
