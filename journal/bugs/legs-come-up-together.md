# Legs that came up together played early

**Found** by an independent check of the inputs: in `feedin/legs-that-come-up-together-play-early`, 15 pictures left up to 80 ms early, and the feed stayed 100 ms late.

**Cause.** A first sender that came long after the source's start passed for an encoder's opening. Room was left before it, which the slower leg filled with older pictures, and its times became the line.

**Fix.** Only a leg whose counters show its muxer's start may fill that room.

**Test.** `TwoLegs.ThatComeUpTogetherInMidStreamKeepTheQuickerOnesTimes`.

**What failed.** Leaving the room only if the first leg's own bytes show an opening. The room is for a leg that has lost just those, as `LossyLegs.LoseNothingThatEitherHas` showed.
