# A reserve for a line that drops out

## The problem

When an edge's only line is dark for 600 ms, no supplier helps. The frames at risk are those whose repairs were still under way when it went dark.
They are saved only if they were finished early, and finishing early costs parity on every link above the edge.

All figures are simulated.

## Options

| reserve | `dropouts`, missed per million | wire |
| --- | --- | --- |
| none | not run | `tournament` 1.207 |
| light parity, where it fits in the slack | 17 to 30 | `tournament` 1.218 |
| the same, and as much as fits where it does not | not run | `tournament` 1.222 |
| always, even on a lone path | not run | `one-path` 1.411, where it was 1.253 |
| **light parity until the line has dropped out once, then sized for a burst** (`69c64e4`) | **1.9** over 97 seeds | `dropouts` 1.455, `one-path` 1.258 |

Only the last was committed; the others changed one condition in `spend_slack`.

We first expected one reserve to do for all. Sized for the measured loss, it fails whenever a burst falls just before the dropout.
Sized for a burst, it costs every site on a sound line a fifth more traffic. Lines that drop out, such as a satellite's, do so again and again,
so the first dropout is the best evidence there is. It makes the reserve *firm* for five minutes, and the wish travels up the tree.

The price is that a line's first dropout is less well covered than its later ones. Sweeps of 24 to 32 seeds gave 0.4, 3.8 and 1.1 per million on
nearly the same code, so the target of 2 is met with no margin.
