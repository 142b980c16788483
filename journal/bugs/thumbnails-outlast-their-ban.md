# thumbnails-outlast-their-ban

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** The operator sets `status.check_content = false` at the source, as the known issues advise against thumbnails that need no right,
and applies the plan. Right outcome: the status port serves no new pictures, or `apply` lists the source under `Restart`. With the argument `control`,
the source is restarted afterwards.

**Seen.** 3 of 3. From 8 s after `In force`, the status port served 7 different pictures in 15 s. The control, a restart, served none.

**Cause** (by reading). As applied-channel-stays-dark: `Runtime::review_content` (src/app/program/runtime.cpp) reads `config_.status.checks_content`,
which no reload changes, and `keys_needing_restart` (src/app/config/config.cpp) does not compare it.

**Fix.** See [applied-channel-stays-dark](applied-channel-stays-dark.md).

`tests/cases/plans/thumbnails-outlast-their-ban.py` shows it.
