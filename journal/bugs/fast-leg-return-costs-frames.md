# A faster leg's return costs frames that the slower one has

**Found** by an independent check, whose report follows. **No fix has been tried.** `tests/cases/inputs/fast-leg-return-costs-frames.py` shows it, as an expected failure.

When the faster of two legs comes back, every site loses frames that the slower leg delivers in time, if the legs are about 0.25 to 1 s apart.

Promise: docs/promises.md `spares`, IO-8 ("Losing one leg costs no frame"). docs/inputs-outputs.md admits a leap only to "a leg that is over a second ahead", and still says
nothing of legs 150 ms to 1 s apart, which is any SRT or RIST leg with an ordinary buffer. The control of rtp-leg-returns-leaps-unlogged.py is in this range, but checks only the log.

How it shows: one source, legs 500 ms apart, the slow one whole. Each return of the fast leg costs 17 frames everywhere, logged as "damaged before the source".
400 ms apart: 10 frames, and a dropout of only 0.2 s costs 10 too. With a standby, the leader also opens an epoch, "the input broke while the other source was out of touch"
(seen with RTP + default RIST), and the RTP sequence jumps by up to 2,800, though the sources' path is not cut (docs/redundancy.md allows a jump only if one cannot hear the other).

Cause (by reading): src/core/input/leg_merge.cpp:216 holds the hole open for a fixed kPatience of 170 ms (leg_merge.h:33), whatever `Leg::lag` it has measured.
The returning leg keeps its RTP count, so it is placed ahead at once, and the hole is given up while the slow leg is filling it. It could wait for the measured lag,
or stay with the slow leg.

How often: 3 of 3 returns in the script, 2 of 3 at 400 ms with x264. Control (120 ms): 0.

**Mended.** A leg that is ahead is now held, and gains its lead back at 4% ([ledger](../ledger.md)).
