# Where a takeover's time goes

All figures are simulated.

## The problem

In 8% of takeover worlds some edge loses over 12 frames. We blamed relays that stay with a deposed leader, and the wait before the standby leads.

At `90a684c` it was 23 of worlds 1 to 271, but only 7 of 352 with `--plain-lines`. Of those 23, 18 were still over 12 at `a1c6b81`, and 9 stayed so with every
failure of a source and every cut taken out. So busy lines cause about half, with no takeover at all.

## The time

Four takeovers in `takeover.toml` at 4 Mbps, with one edge a region. A frame's age is the time from its capture until it is verified.

| step | ms |
| --- | --- |
| from the leader's death until the standby leads | 266 to 301 |
| the handover | 0 |
| from then until a relay has a new frame: nearest; farthest | 36 to 95; 247 to 304 |
| the worst age at an edge: nearest; farthest | 396 to 491; 752 to 784 |
| their usual ages | about 90; about 230 |

On clean lines that costs nothing: 8 seeds of six takeovers each missed no frame, even at a latency of 520 ms.

## Trials

The same scenario at 2 Mbps for 38 s, with 24 ms of jitter. Each of five edges has a line of 2.5 to 4 feeds that a download keeps full, three have an upload too,
and the leader fails six times. Over 20 seeds the edges missed 5,263 frames, and 909 without the failures. The code is in "Try four ways to make a takeover cheaper".

| trial | seeds | frames missed, against no change |
| --- | --- | --- |
| The standby leads after 140 ms if the leader is silent altogether | 42 | +2% |
| After 100 ms | 42 | -8% |
| Relays order from the standby as soon as the leader stops answering | 30 | +14% |
| Relays leave a deposed leader at once | 30 | +14% |
| An edge whose main supplier is quiet but answers asks its backups no sooner | 20 | -3% |
| It asks them for nothing | 20 | -12% |

Changes that should be harmless moved the figure by 14%, so we take all of these for noise, and kept none. The first trial had gained 22% over 8 seeds before
the rules for crowded lines changed, which shows how easily a few seeds mislead. A wait of 100 ms would also turn every short stall of the leader's host into a takeover.

So the cost hardly depends on the length of the backlog. In the one log that we read, a busy edge changed relay up to twice a second for loss that was its own line's.
That is the next thing to look at.
