# Ten thousand sites that start together

**Problem.** `scenarios/cliffs/many-sites.toml` starts 10,000 edges and 49 relays in one instant. All should play within 8 s and 5 ms of each other, for twice the source's traffic and work at 1,000.

The solver has [since been changed](lent-clocks.md#a-crowds-start).

## Where it stood

Simulated at `30ae6113` or just before, one seed, on a shared machine, with no node charged for its work. Counters that were not kept took the leading source's messages by type, and the CPU time of its turns, over the 19 s of a run.

| edges | 1,000 | 3,000 | 10,000 |
| --- | --- | --- | --- |
| all playing after | 6.4 s | 10.0 s | 20.0 s |
| worst skew | 1.6 ms | 2.6 ms | 8.9 ms |
| received by the source, Mbit; Mbps in its worst 2 s | 239; 28 | 486; 70 | 2,198; 281 |
| status reports for each edge | 19 | 16 | 23 |
| clock reports for each edge | 16 | 11 | 16 |
| the source's core-seconds; the solver's and the collector's among them | 3.3; 0.9, 0.5 | 6.3; 1.8, 1.5 | 26.7; 10.1, 6.5 |

At rest the load is nearly flat, since both kinds of report are spaced by the size of the set: 8 Mbps at 1,000 and 10 at 3,000. The start is the trouble.

- **Rosters are quadratic.** Each one ranks all members, and is made again whenever anybody has joined. At 10,000 an answer cost 0.7 ms, where the solver's budget reckons with 0.14. So it sent 1,500 answers a second and took over a whole core.
- **Status reports feed on themselves.** A node repeats its entries every second until it has a receipt, and the leader sends 2,000 receipts a second at most. It was still getting 12,000 reports a second after 12 s.
- **The view held 10,000 nodes**, servers included, so 51 of these would have been in no source's record. It now holds 20,000.
- **A standby copied at most 400 pages a second.** A thousand edges with no output fill 18, so 10,000 with two outputs each would have left it ever further behind. It now asks for up to 900.

## The other interfaces

Real, on a shared machine.

| | 1,000 sites | 10,000 sites |
| --- | --- | --- |
| the wall's opening page, 48 feeds and eight for each site (`wall-bench SITES 48 8`) | 4 to 7 ms | 54 to 61 ms |
| `/metrics` of the same | 18 MB in 131 to 148 ms | 178 MB in 1.3 to 1.7 s |
| `report --match` for 90 minutes, with one output a site (`make-record`); one run | 2.7 s and 45 MB, from a record of 244 MB | 33 s and 167 MB, from 2.4 GB |
| collecting one feed (`collect-bench`, with 9,900 sites): the feed's thread; the collector and the writer | 0.4%; 3.1% | 1.2%; 41% under a profiler |

## Designs that follow from this, none of them in the product

The gains are arithmetic.

| design | what it should gain at 10,000 |
| --- | --- |
| Sort the edges by a hash once a round, in all and by region, and rank only the 128 nearest the chooser in each ring | Most of the solver's 10 core-seconds. Without its allowance for the walk, it could answer 5,000 a second. Small sets keep their rosters |
| Send a newcomer its roster before the round's solve | It measures while the round runs, and is not settled on its relays alone |
| Repeat entries after half the period that the leader asks for, and take a starting node's changes of parent for no news | Reports would come about as fast as receipts leave, and not six times faster |
| Review only the nodes that are due in `end_turn`, and space snapshots further | Those two walks are most of the collector's time |
| Relays hold reports for 100 ms, to share datagrams | Little. A report is over 400 bytes, so two or three fit, and at rest the source gets only 1,400 a second |
| One report for each host | It saves what its feeds repeat, such as names and keys. The period already holds all feeds together to 1,500 reports a second, up to 12,000 pairs of a host and a feed |

A start takes at least two rounds, one for rosters and one to settle. With one solver on a fifth of a thread that is still over 8 s, so that aim needs a solver for each region.

## Two of them, tried

Simulated at `2a284623`, one seed, on a shared machine. No run missed a frame.

| | 1,000: all playing; worst skew | 3,000 |
| --- | --- | --- |
| as it is | 6.36 s; 1.57 ms | 10.00 s; 2.61 ms |
| [rosters from the nearest 256 of a ring](trials/roster-rings.patch) | 5.92 s; 1.71 ms | 9.80 s; 3.74 ms |
| those, and repeats after half the period | not run | 9.80 s; 2.42 ms |

At 3,000 the rings also left 99.73% of frames within 1 ms of the deadline, where all had been. With both changes all were again, so that may be chance. One seed and 0.2 s do not settle it, and they were left out. Their gain should be at 10,000, where the runs were stopped for lack of time. The solver's own CPU time was not taken.

[Repeating entries after half the period](trials/repeat-at-half-the-period.patch) was left out too. At 3,000 it only moves a repeat from 1 s to 1.5 s, and the start was no sooner. At 10,000 an entry whose report was lost would wait 3.5 s, and no test yet shows what that costs the record of a host that dies.
