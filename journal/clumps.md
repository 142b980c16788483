# Thin lines in heavy jitter

All figures are simulated. This goes on from [crowded-lines.md](crowded-lines.md).

## The problem

With [false limits](false-limits.md) gone, 27 of 200 `mixed` worlds still broke a promise. Most have one edge with a line of two to four feeds, and jitter of over 15 ms, a download or both.

## The floor

Jitter that keeps order releases packets in clumps, and a short queue drops the end of each. A model of only that, with exponential jitter and a drop-tail queue, gives what arrives
when suppliers send at the line's whole rate. It has no other loss, download or fault. A feed takes about 1.1 on the wire.

| feed, Mbps | line, in feeds | queue; jitter, ms | one path | two | three |
| --- | --- | --- | --- | --- | --- |
| 2 | 2.0 | 31; 25 | 1.24 | 1.60 | 1.73 |
| 1 | 2.8 | 31; 27 | 1.73 | 2.19 | 2.43 |
| 2 | 2.5 | 60; 27 | 1.99 | 2.29 | 2.38 |
| 2 | 2.5 | 120; 25 | 2.43 | 2.49 | 2.50 |

So the worst of these lines have no room for a fault, though the judge owes them every frame. That does not hold for those with longer queues.

## Trials

We cut 88 random worlds down to their thin edges, and ran the 29 that broke. The score is the sum over edges of the root of the frames missed. Chance moves it by about 10.
The switches are in [thin-lines.patch](trials/thin-lines.patch) and [stripes-over-relays.patch](trials/stripes-over-relays.patch).

| change | kept | score | flooded |
| --- | --- | --- | --- |
| none; none that matters | 0; 2 | 182; 169 | 10; 12 |
| 70% of the line's rate | 4 | 184 | 8 |
| no backup while the main supplier loses much and delivers | 4 | 186 | 8 |
| more of the headroom for parity | 3 | 226 | 11 |
| the last parity 100 ms sooner | 5 | 170 | 8 |
| no frames left out by a link that is stuck | 0 | 160 | 11 |
| groups of 250 ms | 5 | 173 | 10 |
| a firm reserve on every line | 7 | 144 | 10 |
| **a firm reserve where clumps have filled the line; a limit for a policer that shows no brim; backups kept through a dropout** | 8 | 160 | 9 |
| that, and the feed striped over two relays | 9 | 200 | 6 |
| that, with 40% of the headroom for parity, not 60; with 25% | 11; 8 | 143; 161 | 7; 4 |
| that, with 40%, and a reserve in a backlog too | 10 | 158 | 4 |

**A wrong guess:** that stripes would gain what the model says. We think that groups of half the size cost more than that, but did not trace it.
Less parity looks a little better. It was not kept, since there was no time to try it on `bonded`, `cellular` and `tight`.
