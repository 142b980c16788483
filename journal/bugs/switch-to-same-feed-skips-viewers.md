# switch-to-same-feed-skips-viewers

**Found** by an independent check of the whole cluster under load, on real processes of `4bfc606f`.

**How it showed.** A switch to the feed that was on cost viewers up to a group of pictures.

**Cause.** The renewal, which is a discontinuity, was made at any frame.

**Fix.** Every turn begins at a keyframe, and the one before lasts until then. See [the design](../schedule.md).

**Tests.** `tests/cases/record/switch-to-same-feed-skips-viewers.py`, and `Switcher.ASwitchToTheSameFeedRenewsItAtAKeyframeAndLosesNothing`.
