# The end of a split, on a narrow line

## The problem

When a split heals, the edges on the losing side hold a whole latency of frames from the deposed source. The winner's epoch has the same pictures.
The audit saw lines of 1.7 to 2.5 feeds lose 16 to 46 frames at that moment, though they lacked nothing.

An edge took the later epoch's copy of each frame as it came, and never goes back to an earlier epoch. So the first copy that it played threw away
a second of good frames, which it then had to fetch again, at their deadlines, on a line with little to spare.

## Options

All figures are simulated. *Split* is `takeover.toml` with two edges a region on 14 Mbps, parted between the two sources for 6 s, over 100 seeds.
*Worlds* is `worlds takeover --plain-lines`. Only the last row was committed.

| rule | split: frames missed | worlds that kept every promise |
| --- | --- | --- |
| always take the later epoch's frame | 948 | 581 of 600 |
| keep the earlier frame if the later is a copy | 452 | 308 of 400 |
| and do not ask for the copies | not run on 100 seeds | 473 of 600 |
| keep it only if the earlier epoch has no hole before it, and ask for the last 350 ms of copies | 126 in 96 seeds | 574 of 591 |
| **the same, and ask for none** (`7d839d8`) | **48** | **586 of 600** |

The second and third rows mended the case at hand and broke a fifth of ordinary takeovers. We blamed the skipping, and tried margins on it, which changed nothing.
The fault was in the keeping. If the earlier epoch has one hole, the edge fills it from the later one, and can then no longer play the frames for whose sake it threw the copies away.
Only the sweep of random worlds showed this; the unit tests and the scenario at hand both passed.

Twins now often change epoch at different frames, which made the report count some pictures twice until `d8caf52`.

## A checker that went blind

The sweep after this change showed ten times the usual misses, in worlds with two encoders. Bisecting led not to it but to `28f5a40`, which had added a
second branch for the `epoch` event to the checker and so hidden the first. Until it was mended the checker did not know when a source led, and no test noticed. One does now (`c92f46a`).
