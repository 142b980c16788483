# applied-channel-keeps-old-feed

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** Oslo's channel carries `studio`, by `channel.feed`. The operator changes that key to `final` and applies the plan, which lists oslo
as `In force`. Right outcome: the channel carries `final`, or `apply` lists oslo under `Restart`. With the argument `control`, oslo is restarted
afterwards.

**Seen.** 3 of 3. 10 s after `In force`, the decoder got 90 frames of the old feed in 3 s, and none of the new. The control, a restart, passes.

**Cause** (by reading). As applied-channel-stays-dark: `Runtime::apply` (src/app/program/reload.cpp) leaves `config_.channel` as it was at the start,
and `FeedEnds::run_channel` schedules from that.

**Fix.** See [applied-channel-stays-dark](applied-channel-stays-dark.md).

`tests/cases/plans/applied-channel-keeps-old-feed.py` shows it.
