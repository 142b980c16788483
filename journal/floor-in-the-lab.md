# The floor as a figure of the lab

The floors of latency and wire had been worked out once, by a separate model, for three scenarios. A change that gained on `tight` tripled
the misses on another map, so a result needs its own world's floor, and many maps. Since 739a5fc every report has both floors.

## Latency

It is the greatest of these, over the sound network and over each in which a fault silences a server. It is a model, and near a bound.

| term | why |
| --- | --- |
| quickest way + one frame's time + jitter's 99.9th percentile | A frame's end is known only when the next begins |
| quickest way + the 99.9th-percentile frame on that way's thinnest uplink | Packets are passed on as they come, so hops do not add |
| the n-th longest way + n such frames on all uplinks together | Every edge needs a copy |

All are less the 8 ms by which a frame may be late. Adding the terms would be nearer the truth, but is no bound: each spends the same 0.1%.
The reviewer, who had written none of it, found two ways in which it errs high. Several packets or paths can bring the news of a frame's end,
which could save up to 10 ms. And a death of 3 s holds few keyframes, yet is charged the whole run's large frame.

## Wire

1,280 over 1,232 bytes, over the share of packets that the best last hop delivers. Where a request could not come back in time, that is
the share while one of the paths that are in time has a burst. I had charged a whole burst however many paths there were, and the reviewer
showed that two far relays beat that. Relays' own feeds are left out, so the bound is loose with few edges.

| | the separate model | the lab, seed 1 |
| --- | --- | --- |
| `tight`, latency | 207 ms, the median of ten seeds | 213 ms |
| `one-path`, latency | 213 ms | 212 ms |
| `tight` at 400 ms, wire | 1.062 | 1.063 |
| `one-path` at 400 ms, wire | 1.484 | 1.484 |

## The account

The first account counted inside the core, with a string for every packet's purpose. The lab's counts only what its ports see, so it needs
nothing of the product and also works on real processes. It cannot tell a duplicate from idle parity. For `tight` at f0c82e3 it gives
1 + 0.067 heads + 0.861 spare at edges + 0.140 between servers + 0.023 from edges + 0.089 lost.

## Maps

Regions are points on a globe, so detours are plausible, with routes up to 30% longer than the distance. A search takes about seven runs, or
100 s of one core. On maps 1 to 8, f0c82e3 needs a median of 1.79 times the floor, and 3.04 at worst (simulated).
