# Partial faults that cost more than whole ones

An independent check of transport found three. The simulator showed each once it was given the fault, in `one-seat`,
`dips-at-the-source` and `lowered-encoder` under scenarios/found. All figures here are simulated frames, summed over sites and seeds.

## A dip of the source's line

News of a dip of 0.3 s comes as it ends. The limit then held for 900 ms, and its trials rose by 1.3, 1.8 and 2, a round trip each.

| rule | dips, not played | the same with three feeds | `dead-end`, missed |
| --- | --- | --- | --- |
| before | 3,386 in 20 seeds | 2,712 in 10 | 15 in 10 |
| no limit for 650 ms, if it is too low for the first feed | 0 in 10 | 2,792 | 922 |
| the same, if it is too low for all feeds | not run | 0 | 1,794 |
| the same, at a leading source only (chosen) | | | see below |

I first meant to try the line at once, at the rate that the backlog needs. On paper its result comes 850 ms after the dip began, which is
about when the first frames of the backlog must have left, so I did not build it. A relay must not wait: its children leave it
meanwhile, it is then left with too few to measure its line by, and they come back.

The first version also held off one server's word on a source with two lines. `Room.ASourcesTwoThinLinesAddUp` failed with no frame
missed. That word paces nobody until it has lasted anyway, so it is left alone.

An independent check of this change found that a sag of 1.5 s now cost more than before, since its limit came later and so held for
longer. Frames not played in 20 such sags:

| rule | frames |
| --- | --- |
| before | 1,779 |
| no limit for 650 ms | 3,469 |
| and trials without a pause for 4 s | 2,711 |
| and the first trial at 1.8 times the limit | 1,503 |
| the same, with no limit for 400 ms; for 250 ms | 2,049; 2,182 |

With such trials for 2.5 s, which was chosen, 20 other seeds lost 1,212, against 2,267 before.

**Cost.** With three feeds on a line that falls for good to room for two, frames not played in 12 seeds rose from 7,279 to 8,534. Of those
that the line could have carried, 456 were missed instead of 70. A source whose line falls below its feeds for good floods it for 650 ms longer. `feeds-source-sags` and
`source-sags-to-the-least` missed nothing in 10 seeds, before or after.

## A seat that is not used

| fault of the only seated relay | before, 20 seeds | a dead end if nobody is served, 10 | if nobody counts on it, 30 | and it says so at once, 30 |
| --- | --- | --- | --- | --- |
| it reaches only the source | 27,209 | 0 | 111 | 0 |
| it runs for 5 ms in 200 | 10,691 | 144 | 147 | 3 |

I put the 144 down to waiting relays being taken for dead ends, which led to the second rule. That was wrong: the same seed missed the
same frames. The news was slow, since a relay probes its supplier only every 200 ms. The second rule stayed, because a relay that is only
a backup should not lose its seat for that.

Asking at every tick whether a relay waits read the seats of children that had just gone. Only the sanitizers saw that, in the `Copies`
tests. The answer is now kept from the last seating.

`dead-end` seemed to get worse, from 178 to 832 in 40 seeds. In 120 more it went from 2,233 to 786. About one seed in ten loses frames
there either way, and that is not mended.

## A rate that is past

An edge now admits feeds by their present rates. What a feed could return to only weighs in the share of what is spare, beyond twice the
rates. The second feed's misses fell from all 24,000 to 1,487 in 10 seeds. Those are lost while the first feed's mean over four seconds
falls. For the same reason an encoder's backlog still makes the next feed give way for about three seconds on a line that only just fits.

I made the same change to servers' seats (trials/seats-by-flowing-rate.patch). It gained nothing: 922 before and 926 after with a tight
source, and 116 and 334 with a tighter one. A feed without a seat is still sent what the others leave.

## One path with heavy loss

These changes drew other packets for `flapping`, whose one seed then missed 218 frames. That was an old fault which the seed had been
lucky to escape: see [the bug](bugs/lossy-path-is-kept.md).

## All the mends together

Release 4bfc606f against `e9a9e87e`, which also has the mends to decisions, slates and schedules, on seeds from 42000001:

| worlds | kept every promise | frames missed |
| --- | --- | --- |
| 60 `mixed` | 52, then 55 | 282, then 217 |
| 60 `takeover` | 54, then 56 | 1,456, then 1,215 |
| 40 `splits --any-options` | 18, then 18 | 2,317, then 1,799 |
| 20 `feeds` from 41000001, before the bolder trials | 13, then 15 | 5,712, then 7,464 |

`feeds` got worse, mostly in world 41000011, from 2,422 to 4,013. That is not traced.
