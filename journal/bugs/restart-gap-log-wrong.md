# After a quick restart, the gap log names frames that played, and omits some that did not (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/restart-gap-log-wrong.py` shows it, as an expected failure.

**Promise.** FRAME-5: each frame is either output or logged as a gap, exactly once. B3. IO-16.

**How it shows.** SIGTERM, and a start at once. The new process logs one gap, "the edge was still joining", whose first number is up to 3 off either way:
about two restarts in three log 3 frames that the old process had output, and the others leave 2 lost frames out. An output with `offset=800ms` also lacks the
48 frames that were waiting for it at the stop. Neither process logs them, and the new one does not send them, although their time has not yet come. Three restarts: 137 unlogged.

**Cause.** src/core/feed/playout.cpp:124 and 135: a new edge counts from the beacon's `oldest_frame`, which knows nothing of what its last run played, nor of later outputs.
The stop (src/app/program/runtime.cpp, `run`) drops the later lanes' cues without an `output_gap`; that part is like `match-end-cuts-late-output`.

**How often.** Every restart. `control` reloads instead, and passes. Harm: the log only; no wrong frame.
