# Two legs that return after a slate play stale pictures late

**Found** by an independent check, whose report follows. `tests/cases/inputs/two-legs-return-in-a-burst.py` shows it.

Also before: when a match on two legs returns after a slate, every site plays up to 0.8 s of stale pictures late, in one burst.

Promise: B3, CLOCK-1, CLOCK-2 ("never played late"; capture is when the first byte came, smoothed by up to 50 ms).

Shows: legs are [match, match, slate]. The match drops out on both for 2 s and comes back on both. When the source changes back, 25 pictures that came during the slate's
last 0.83 s leave together, the first 2,034 ms after it came. In a random run, a hole that only the second leg had in that stretch was also logged as a gap, though the first was whole.

Cause: src/core/input/leg_merge.cpp `lead_with`. It drops the new leader's datagrams from before `last_arrival_`, but `line_up_others_at` then places the other leg's
waiting ones in the `kRoomBeforeFirst` = 64 numbers before the leader's first. So the size is 64 datagrams' time: 0.83 s at 600 kbit/s. At 8 Mbit/s no picture was over 60 ms late (1 run).

How often: 2 of 2 at 0918763, 1 of 1 on c2a63df; `control` (only the first leg returns) passes.

**Fix.** The reading was right. Room is left before a new leader's first datagram only if it begins whole. One that joins in mid-stream has dropped what came earlier, and no other leg may bring that.

**The same mistake elsewhere.** A match that began under a second before the slate died counted as whole, and its opening played late too. What came over 50 ms before another stream's end is now dropped.

**Tests.** `AfterASlate.WhatEitherLegBroughtDuringItIsNotPlayedLate` fails without the fix with legs 0, 20 and 120 ms apart, and `NorIsTheOpeningOfAMatchThatBeganJustBeforeItEnded` also at 400 ms. The script has 0 late pictures, from 25.

**Cost.** A stream that begins just before another ends loses that opening, so decoders wait for its next keyframe.

**Left, by reading.** If the leader begins whole within 300 ms of the slate's death, while a later leg of its stream has been waiting already, up to 64 of that leg's datagrams still come first.
