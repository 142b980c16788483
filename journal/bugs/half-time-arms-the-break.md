# An on-air in a match leaves the alerts armed in the next break (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `tests/cases/alerts/half-time-arms-the-break.py` shows it, as an expected failure.

The price of 69dfd1f (the program in before/ fails too, as it has no between_matches at all): off-air and on-air at half time leave critical alerts armed for the whole break after the match.
Promise: STATUS-10 and docs/status.md: between its matches a feed raises no alert, even while the encoder sends a slate.
Shows: off-air, on-air early in the match; it ends as planned; a slate runs; rome is shut down: LockstepNodeSilent and LockstepSiteWasDown fire 25 s after the end.
Cause: Control::is_between_matches (control.cpp:350) takes any on-air since the match began for a warning of extra time, with no bound, also one that only undid an off-air.
How often: 2 of 2. Control (no commands) passes.

**Weighed since, and left.** An `on-air` could be marked as one that only undid an `off-air`, and then not count as a warning. But an operator who runs `off-air` at full time, and `on-air` for extra time just before the plan's `until`,
gives the same two commands in the same order. That extra time would have no alerts, which is worse, and only a guess from the time of the command tells the two apart. Running `off-air` after the match quiets the break.
- **Mended.** `on-air` no longer stands for extra time, which is now `lockstep extend`; see [the log of decisions](../log.md).
