# endless-match-leaves-feed-after-end

**Found** by an independent check of decisions and rights, on real processes of `4bfc606f`.

**How it showed.** After one feed of a match with no `until` was withdrawn, `end` left the site its other feed.

**Cause.** The next kick-off passed for the match's end, so the withdrawal needed no `--force`.

**Fix.** The guard asks `Match::waits_for_end`. See [the design](../schedule.md).

**Tests.** `tests/cases/decisions/endless-match-leaves-feed-after-end.py`.
