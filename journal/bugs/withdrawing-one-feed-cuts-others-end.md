# withdrawing-one-feed-cuts-others-end

**Found** by an independent check of decisions and rights, on real processes of `4bfc606f`.

**How it showed.** After one feed of a match was withdrawn, the other lost its last seconds.

**Cause.** What was left was a timed right, which has no time for frames on their way.

**Fix.** A grant with just the times of a match's right lasts as that does. If the match is extended afterwards, it is a plain timed right again. See
[the design](../schedule.md).

**Tests.** `tests/cases/decisions/withdrawing-one-feed-cuts-others-end.py`, and `FeedsTest.WhatIsLeftOfARightToAMatchEndsOnTheSameFrame`.
