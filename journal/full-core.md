# A relay that is past its core

**Problem.** A relay with no stated `uplink` claimed room for 1,000 children. One core held about 600 at 8 Mbps, and at 1,000 every real
edge missed 334 to 350 of 360 frames ([cost-of-a-crowd.md](cost-of-a-crowd.md)). A smaller constant would be wrong at another rate,
or on another processor.

## The rule

The program tells the host how long each turn took. Bytes sent over time worked is a rate, and 85% of it admits children just as a
stated uplink does, through the same shares for feeds and the same order of seniority. So `spare_children`, the doctor and the choice
of backups needed no change.

- The best of five samples of 100 ms counts, so that a pause of the machine sheds nobody.
- Under 15% busy there is no estimate: fixed costs would make it far too low. Such a relay still claims room for 1,000.
- Reading counts for at most twice the time of sending. Otherwise a flood of junk, which a relay survives, would make it shed everyone.

## Options

Simulated: how many of 30 edges missed nothing in 10 s, by
`lockstep-lab sim scenarios/found/full-core.toml --seconds 10 --set region.eu.relay_core_mbps=N`.

| N | 600 | 450 | 350 | 250 | 150 |
| --- | --- | --- | --- | --- | --- |
| no limit (`798457b` without the call of `note_busy`) | 30 | 23 | 0 | 0 | 0 |
| the measured rate caps all sending, like a line (`dedcac7`) | 13 | 9 | 7 | 5 | 2 |
| **it caps only the children that do not fit** (`37b634a`) | 30 | 26 | 18 | 10 | 4 |

## What we got wrong

- **We took a core for a line.** The first design passed in a simulator that charged by the packet. On real processes, 14 of 600, 168 of 800
  and 21 of 1,000 stand-ins missed nothing. A line is shared evenly, a few packets to each child in each turn. But a send costs about eight
  packets' time, so sharing evenly made each byte dearer, which lowered the cap further. Once the simulator charged for sends too, it
  showed the same.
- **Those left out are not free.** A child that gets nothing asks most. At first, hearing them took the whole core, and the estimate fell to
  nothing. They are now told to ask ten times a second. They still cost something, so a relay keeps fewer when many are left out.

## On real processes

`bench-cost --system lockstep --input bursty --seconds 6 --edges 8 --loss 0.03 --stand-ins N` at `798457b`, three runs each. The stand-ins
all come at once, after the eight real edges.

| stand-ins | relay, % of a core | missed at the worst real edge | stand-ins that missed nothing |
| --- | --- | --- | --- |
| 500 | 75 to 86 | 0, 0, 0 | 61, 96, 183 |
| 1,000 | 92 to 93 | 0, 0, 0 | 17, 84, 170 |

The earliest children are safe, but **we do not know how many**. The last column is far below what the relay's load suggests. It is at least
partly the stand-ins' own doing: on a busy machine, with a relay at 11%, 54 of 60 lacked one to eight frames. In the simulator 130 of 200 edges
missed nothing. The benchmark should next tell a stand-in's own stalls from the relay's.
