# corrected-date-darkens-channel

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** Oslo's channel carries a match, and the next on that feed is in three hours. Both sources start three hours ahead, as with a
hardware clock in local time, and are then put right. Right outcome: once the dates are right, the channel plays the match that is on. With the
argument `control`, the dates are right from the start.

**Seen.** 3 of 3. 35 s after the correction the channel gives 0 bytes, while a plain output plays. The status says `Both edges are playing`, and the
report has the dark time as `standby_seconds`. The control passes.

**Cause** (by reading). `Switcher::choose` (src/core/egress/switcher.cpp) refuses any `slot < on`. Frames with the wrong date move `on_` to the later
match, and nothing moves it back, so the channel should stay dark until that match begins.

**Fix.** When frames have been dated over 5 s before the turn that is on for a second, and none has passed, the switcher forgets its place.

**Tests.** `tests/cases/matchday/corrected-date-darkens-channel.py`, and `Switcher.ItGoesBackToTheRightTurnWhenAWrongDateIsCorrected`.
