# One rule for several suppliers

## The problem

At `f25bca8` a node had one parent, and five ways to leave it: trial, leaving, standby, hedge and rescue. Each had to notice
a failure first. Noticing takes 80 ms, and asking a far relay takes up to 380 ms more. At 1,200 ms that fits. At 400 ms it
does not, and the edges also cycled through parents with no fault at all, because a standby that is asked for holes all the
time looked like proof that the parent was bad.

All figures are simulated.

## A small model first

`dee14b4` models one edge in Asia whose relay dies. Each cell is the wire with no fault, and the frames lost at a death.

| | 400 ms | 500 ms | 700 ms |
| --- | --- | --- | --- |
| notice, then fail over | 1.10; 4.6 | 1.10; 0.33 | 1.10; 0 |
| two full copies | 2.85; 0.002 | 2.85; 0.002 | 2.85; 0.002 |
| parity from three | 2.20; 0.020 | 2.20; 0.020 | 2.20; 0.020 |
| ladder | 2.45; 0.002 | 1.38; 0.002 | 1.38; 0.002 |

The *ladder* came out of writing the model. The design notes describe a plan that picks one of several modes by the slack. But a
backup that is told "send whatever I still lack at this time before the deadline" is all of those modes at once. With
slack nothing is lacking by then, and it is a standby. With less it fills the main supplier's holes, and it is a hedge.
With none it is a second copy. Nothing has to notice a failure, so a relay that dies, starves, lies or trickles is one case.

## The four designs, built

`tight` for 120 s: frames missed per million, and the wire. The trials are in `c8fc0e3`, chosen with `LOCKSTEP_TRIAL`, and were removed in `981ed6f`.

| design | commit | 400 ms | seeds | 500 ms, 16 seeds |
| --- | --- | --- | --- | --- |
| one parent | `26ec639` | 11,964; 1.71 | 16 | 60.6; 1.54 |
| one parent, flapping mended | `afc44bb` | 1,528; 1.47 | 16 | 13.3; 1.45 |
| two full copies | `c8fc0e3` | 9.3; 2.36 | 32 | 0; 1.97 |
| parity from three, 40% each | `c8fc0e3` | 5.4; 2.09 | 32 | not run |
| parity from three, 55% each | `c8fc0e3` | 19.7; 2.15 | 32 | not run |
| **ladder** | `c8fc0e3` | **0.6; 2.20** | 32 | **0; 1.53** |

Mending the flapping gave a factor of eight, and left the deaths themselves. Parity from three is 5% cheaper than the ladder at
400 ms, as the model said, and missed nine times as many frames. It needs three relays within reach, and so a second mode for when
there are two. Two copies cost more at every latency, since the second copy is sent even to edges that have time to ask. We kept the ladder. The counts behind
the three best rows are small (8 to 270 frames), so their order is less certain than their distance from the first two.

This departs from the design notes in one way: backups send plain symbols and parity over their own sends, and not different
rows of one code. Suppliers then need no agreement on groups.

## What it costs

With slack the backups are idle, and what remains is the orders and probes. Against `26ec639`, the wire rose from 1.205 to 1.220 on
`tournament` and from 1.319 to 1.346 on `ten-percent`. The code did not shrink: `tree` and `feed` had 6,059 lines, and with `pull` and
`fanout` they have about 7,000, now with several lines, found capacity and gathering in them. What did shrink is the number of mechanisms:
`make_plan` is a pure function, and the choice of the main supplier only decides cost, not whether frames arrive.

## Wrong guesses

- **That choosing no longer mattered.** It does for relays: a backup fills only near the deadline, which leaves a relay's children no time. So a
  node still leaves a main supplier that brings under half of what it gains.
- **That a lost link should reset what a node knew of the feed's progress.** Relays then took each other for sources of news, and formed loops.
- **That a backup's early symbols could always be dropped.** The aim was that a liar, once asked for one symbol, could not spoil every frame.
  It also dropped honest symbols at each change of plan. They are now dropped only for a while after a frame was spoiled.
- **That promoting the source lazily, or seating backup relays as members, would help.** Neither changed the sweeps, and neither was kept.
- **That leaving a bad path was enough.** The ladder leaves a path that drops large packets within a second, before the size test has
  proved why, so the operator was never told. The independent audit found it. A supplier that is left for a fault is now tested at once (`0148bf1`).

## A fault that the ladder uncovered

Nodes now keep links to more servers, so more pairs dial each other at once. Such a pair could end on two sessions, and one end dropped the
session that the other sent on. Pings were answered, so nothing mended it. The first fix (`86d57a1`) had each end follow the session that it heard. On
a long path both followed at once, and swapped for ever. The rule that holds is simpler: keep every session on which the peer is still heard (`844b296`).
