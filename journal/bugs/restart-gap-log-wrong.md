# After a quick restart, the gap log names frames that played, and omits some that did not

**Found** by an independent check, whose report follows. `tests/cases/sources/restart-gap-log-wrong.py` shows it.

**Promise.** FRAME-5: each frame is either output or logged as a gap, exactly once. B3. IO-16.

**How it shows.** SIGTERM, and a start at once. The new process logs one gap, "the edge was still joining", whose first number is up to 3 off either way:
about two restarts in three log 3 frames that the old process had output, and the others leave 2 lost frames out. An output with `offset=800ms` also lacks the
48 frames that were waiting for it at the stop. Neither process logs them, and the new one does not send them, although their time has not yet come. Three restarts: 137 unlogged.

**Cause.** src/core/feed/playout.cpp:124 and 135: a new edge counts from the beacon's `oldest_frame`, which knows nothing of what its last run played, nor of later outputs.
The stop (src/app/program/runtime.cpp, `run`) drops the later lanes' cues without an `output_gap`; that part is like `match-end-cuts-late-output`.

**How often.** Every restart. `control` reloads instead, and passes. Harm: the log only; no wrong frame.

**Fix.** An edge that is stopped leaves a bookmark for each feed in its `memory` file: the epoch, and the first frame that it had neither played nor logged. A run that finds the same epoch within 30 s
logs from there, and takes the bookmark off the disk at once. A later output logs, as `output_gap`, the frames that were waiting for it at the stop.

**Tests.** `PlayoutTest.ARestartedEdgeLogsFromWhereItsLastRunEnded`, `AnotherEpochsBookmarkCostsNoFrame`, `MemoryFormat.BookmarksFollowWhatAnEarlierReleaseReads`,
`Offset.ALateOutputNamesTheFramesThatWereWaitingForItAtAStop`. Only the case covers the way through the state folder.

**Cost.** None in frames. Earlier releases pass over the new end of the file.

**Left.** A killed edge leaves no bookmark, so its next run's first gap is still a few frames off. An output with a negative `offset` does not log what it lacks as the edge starts.

**Later.** The early output's silence was meant for one that a reload or an upgrade opens, and now holds only for those. At a start it logs what it lacks. Frames that its last run may have given are logged as `estimated`, and are not billed.
