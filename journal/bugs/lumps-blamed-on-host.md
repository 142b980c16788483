# An edge's own writing made a lump's last frames late

- **Found by** an independent check of the clients. A lumpy encoder at 30 Mbps, or with eight outputs, cost 2 to 8% of frames, logged as "this host woke too late".
- **Cause.** The twenty frames of a lump are due within a millisecond. The playout thread had a fresh allowance of direct sends for each, and so wrote for longer than their window.
- **Fix.** Frames whose windows overlap share one allowance, and the outputs' own threads send the rest.
- **Tests.** `DirectAllowance.ALumpOfFramesHasNoMoreThanOneFrame` tests the new class, and so was never run without the fix. `tests/cases/alerts/lumps-blamed-on-host.py` lost 39 to 75 of 960 frames in the check's three runs, and none in one run after.
- **Cost.** None was measured. Above 120 frames a second, two frames share an allowance.
