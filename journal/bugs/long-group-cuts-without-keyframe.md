# long-group-cuts-without-keyframe

**Found** by an independent check of channels and viewers, on real processes of `4bfc606f`.

**How it showed.** With groups of 20 s the channel cut in 240 pictures before the keyframe.

**Cause.** Every segment was taken to open with a keyframe, but long groups are also cut by time.

**Fix.** An edge that has watched every frame goes by the keyframe alone. One that has not trusts no segment of a feed whose target duration is 12 s
or more. See [the design](../schedule.md).

**Tests.** `tests/cases/matchday/long-group-cuts-without-keyframe.py`, and `Switcher.ASegmentThatWasOpenedByTimeIsNoPlaceToCut`.
