# An edge that started just after a takeover logged played frames as a gap

**Found** by an independent check, whose report follows. `tests/cases/sources/restart-after-takeover-false-gap.py` shows it.

An edge that is killed and restarted within one latency of a takeover logs as a gap up to a latency's worth of frames that it had played.

**Promise.** `gap log` in docs/promises.md: each frame is output or logged as a gap, once (FRAME-5). journal/bugs/restart-gap-log-wrong.md admits only "a few frames" after a kill.

**How it shows.** Latency 3 s, one encoder. The leader dies, which costs no frame, and 2.5 s later an edge is killed and started. Its decoder lacks 21 frames, and it logs 178
("the edge was still joining"). With no takeover: 24 and 18. At a latency of 6 s and two takeovers it logged 645 for 170. The excess is the time since the old leader's last beacon.

**Cause** (by reading). `Playout::first_to_log` (src/core/feed/playout.cpp) starts from `oldest_epoch().beacon.body.oldest_frame`. An ended epoch's beacon is frozen at its leader's
death, so that frame was due long before this process started. It should be moved on by the beacon's age.

**How often.** Every time: 48 of 48 such restarts in two load runs. The last release has it too (179 for 22).

- **Fix.** The edge counts back from the ended epoch's newest frame to the one that is due now, and logs from there. It never passes the first number of a later epoch, which may count lower.
- **Test.** `JoiningAfterATakeover.*`.
- **Cost.** None in frames is known. If the encoder paused, or spares stood in before the takeover, a few played frames are still logged.
