# Who bears a backlog

All figures are simulated. The machine was overloaded, so the sweeps are small, and single worlds of `feeds` swing tenfold with any change.

## The problem

In `worlds feeds` 9500001 to 9500040, 22 worlds kept every promise, and the frames that were missed were mostly those of the last feeds. After a sag or a failover, a full uplink
has about 0.3 s of every feed to make up. It served the feeds in the operator's order, and let each that was short of time take two seats. So the last of four
was 1.2 s behind, which is the whole latency, though every one of them could have been 0.3 s late unharmed.

## The rule

The operator's order decides which feeds fit. Among those that fit well, the one with the least time left is sent first.

| change | seen in | before | after |
| --- | --- | --- | --- |
| That rule | `found/source-sags-to-the-least`, 101 to 108: kept; missed. That build also had a second reading of cuts, which was [taken out](false-limits.md#whose-word-measures-a-line), and the next row | 1; 4,193 | 7; 270 |
| A relay that is over 80% full costs more. An early feed is offered the room of later ones, and took it for a gain of 35 ms | The world of `feeds` 5, in eight seeds of 7 s: missed | 3,091 | 308 |
| The same from 65%, with less parity on a full line | the same; not kept | 379 | 1,581 |
| Less parity on a full line alone | the same; not kept | 308 | 379 |
| Further copies leave room for offers and orders, which took 15% of a small source, and for a relay's own edges | `feeds` 9500031, for the second part, with other changes | 679 | 359 |
| All of them | `long-tail` for 14 s, with a source of 156 Mbps | 75 | 0 |

`feeds` 9500031 had missed only 36 before any of this. Its relays are all over 100% full, and we did not find which change costs it frames.

Four plain bugs came to light:

- A child that ordered 1 kbps for a moment earned a rest of 20 s at its supplier, so its feed never came back (`feeds` 9: 770 missed, and then none).
- After its own dropout, an edge had dropped every backup as silent, even one 39 ms away (`mixed` 9500148: 17, and then none).
- Frames' signatures counted towards a feed's rate, so small feeds gave way on a line of 1.49 times their sum (`feeds` 9500033: 120, and then none).
- A new epoch was announced to each child every 10 ms for a round trip, just when the line had a backlog to send. It now backs off to 60 ms.

## What is left

- `cliffs/feeds-uplinks-sag` is no better: seeds 101 and 102 missed 2,443 and 3,316 in 10 s, from 2,458 and 2,129, nearly all of the third feed. Its 60 copies take 260 Mbps before any repair.
  The four relays may send 272, which leaves 4.5% for repairs and offers on paths that lose 0.5 to 7%. So it is whole only if the source feeds edges too, which they choose last.
- When a relay that feeds the others sags, the tree has to be rebuilt within one latency, and no other relay knows its own limit until it has overflowed (`feeds` 9500032).
- A follower at the end of a long chain signs spares for every frame, and relays then carry both streams. Seating it near the leader is the next thing to try.
- `twelve-feeds` at 700 Mbps missed 446 frames.
- In `geo`, the news of a death takes 330 ms to arrive, two frames' silence 33 more, and asking the backup 790. That is 1,153 ms, and the first lost frame is due after 1,112.
  So only a second flow that runs all the time is safe, and two take 17.2 Mbps of the 20 before any parity. A code spread over three relays would take 13, and was not built.
