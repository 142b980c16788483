# late-extension-cuts-mid-group

**Found** by an independent check of channels and viewers, on real processes of `4bfc606f`.

**How it showed.** An `extend` after the end took the channel back in the middle of a group.

**Cause.** The turn became one that had begun in the past, which any frame could join.

**Fix.** Such an `extend` stores the time for which the match was over. The channel goes back at a keyframe 5 s after it, which is up to 5 s and a
group later than before. See [the design](../schedule.md).

**Tests.** `tests/cases/matchday/late-extension-cuts-mid-group.py`, and `RandomDays.*` in lab/schedule.
