# slow-date-skips-restart

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** Oslo is down while a plan gives it a port for viewers, which takes a restart. It comes back with a date that is five minutes slow.
Right outcome: it "catches up when it returns, and restarts itself if it has to", so the port opens. With the argument `control`, its date is right.

**Seen.** 3 of 3, with the edge's date five minutes slow. The new port is closed after 15 s. `apply --check` does list `Restart`. The control passes.

**Cause** (by reading). `PlanFollower::note_reload` (src/app/program/plan_follower.cpp) sets `must_start_again_` only if `part->version <
started_on_`, which compares the desk's date with the host's.

**Fix.** A part counts as missed if it comes before the host has first caught up with its peers. The dates still count too, for a host whose first
peers were behind as well.

`tests/cases/plans/slow-date-skips-restart.py` shows it.
