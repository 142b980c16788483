# How a relay's death goes unseen

The standby and the hedge chosen here gave way to the ladder of [suppliers.md](suppliers.md). The reserve remains.

## The problem

When a relay dies, new frames are easy: 80 ms to notice and one round trip to the standby leave most of
1.2 s. The frames at risk are old ones. The dead relay was still waiting for its own repairs, so its
children have holes in frames that are already 600 to 1,000 ms old, and the standby is too far away to
fill them.

We expected `tournament` to show this, and it does not: its busiest relay is next to the source, and
even the baseline's cold rejoin loses nothing there (simulated, seed 1). The hard case is the relay at
the end of the 380 ms path, so the comparison uses that.

## Options, measured

All are in `cc7ee15` (build with `-DLOCKSTEP_TRIAL=NAME`), and removed in `c8e6afa`.

- **Reserve:** a child asks its parent to finish repairs earlier, by the time that a failover takes.
  The wish travels up the tree, and each hop grants what leaves it one round.
- **Hedge:** a child also asks its standby for any hole that is about to be too old for the standby.
- **Two feeds:** a child subscribes to both.

Simulated, seeds 1 to 64, 138,240 frames a cell:

```sh
lockstep-lab sim scenarios/ten-percent.toml --seconds 6 --seeds 1-64 --latency-ms 1200 \
  --set 'region.*.edges=0' --set region.af.edges=6 --set 'fault=[{at_s=3,do="kill",node="af-relay-0"}]'
```

| design | missed at 1,200 ms | missed at 900 ms | `tournament` wire, source feeds | `ten-percent` wire, source feeds |
| --- | --- | --- | --- | --- |
| `neither`: a warm standby alone | 392 | 1,064 | not run | not run |
| `reserve_only` | 0 | 751 | 1.196, 4.72 | 1.313, 5.05 |
| `hedge_only` | 0 | 0 | 1.198, 4.63 | 1.321, 4.94 |
| `two_feeds` | 6 | 24 | 2.397, 6.58 | 2.478, 6.63 |
| **reserve and hedge** | **0** | **0** | **1.197, 4.72** | **1.314, 5.05** |

The wire figures are from 30 s of the whole scenario with no fault, one seed.

## Why both

The reserve alone fails once the latency is too short to grant it. The hedge alone loses nothing, and we
had guessed from the study that it would cost 7 points on every edge; it costs under 1, because it asks
only for listed holes and the standby answers with the same grouped parity as a parent. But with no
reserve, edges behind the far relay hedge so often that they judge its repairs too late and leave it:
only 221 of 384 were still there when it died, against 384 with the reserve (at 900 ms, where
little reserve can be granted, 128 against 192). That moves their whole feed
onto an intercontinental path. The reserve keeps them local for a tenth of a feed at the source, and the
hedge then fires only when something is wrong, which also makes it a good sign of a bad parent.

Two feeds cost twice the wire and were no safer. We did not find the cause of their few losses. That
trial had neither a reserve nor a hedge, and its source sent up to 8 feeds of the 11 that its uplink
allows.

## Spreading the orphans

Left alone, all 22 orphans of `tournament` go to the nearest survivor. Choosing at random would still
break the two-thirds limit often with eight orphans. So the parent, while it is alive, tells each child
how many siblings have chosen each standby, and how many of them have a better claim to its own. A claim
is how much worse the child's next choice is. Those beyond 60%, or beyond the standby's spare uplink,
choose again. The split is then 13 and 9. We expected the South American edges to keep the nearer relay,
but the second choice is about 120 ms of round trip worse for North America too, so both regions split.

## Moving without harm

A new parent is on trial until it answers, and the old one is kept meanwhile. If the old one is heard
again first, the trial is dropped, so a false alarm costs a little traffic and logs nothing.

Our first version credited a new parent with the newest frame that it claimed, and waited for a newer
one as proof of progress. Catching up starts with the oldest frame, so a restarted node saw no progress
for 180 ms, called its parent starved, and moved again, and again. Progress is now measured on what the
parent itself has sent (`6f45879`).

## Not waiting for a relay to settle

An edge moved only to a relay that had been healthy for 1.5 s, unless its feed had stopped. A test of `mixed` world 2818
had passed by luck, and failed when an unrelated fix (`976660c`) reshuffled its draws. One relay loses 54% on all its paths, and the
other hangs below it. That one leaves too, which makes it unsettled, and an edge that had not yet moved then waited 1.7 s for it.
Other seeds of the same world showed that the fault was old. All figures are simulated:

| rule | that world, 400 seeds: broken, frames missed | `mixed` 12001 to 12800 | `takeover` 12001 to 12600 |
| --- | --- | --- | --- |
| wait, before that fix (`1fd2d8f`) | 38, 276 | | |
| wait, after it | 40, 365 | 3, 16 | 29, 2,683 |
| never wait when frames are about to be lost (`b71b80c`) | 4, 71 | 4, 191 | 30, 2,604 |
| the same, but not for a relay below the parent | 4, 118 | 4, 191 | 30, 2,601 |
| do not wait if the parent's own path loses over 35% (`72ad306`) | 4, 41 | 3, 16 | 29, 2,683 |
| **the same, for edges only** (`077e877`) | 4, 30 | not run | not run |

The wider rules made edges swap relays when the source died, since every parent's repairs then come too late, and that cost
175 frames at its return (world 12144). Relays still wait, because a review saw that two below one lossy source could turn to each other.
