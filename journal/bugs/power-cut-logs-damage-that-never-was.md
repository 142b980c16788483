# power-cut-logs-damage-that-never-was

**Found** by an independent check of the core under power cuts, on real processes. **It is open.**

**How it showed.** One encoder feeds two sources, and loses nothing. All nodes lose power, and all but the leader are back after 1 s.

Right outcome: the edge logs no frame as damaged before the source, and no more frames as skipped than it lacked.
Control: the standby and the relay keep their power.

**Cause,** by reading. A new timeline starts 2 s behind the date, and `after_gap` in `core/source/start.cpp` takes that for lost pictures. While the leader waits for the lease, its beacon has the frame number from its disk, and edges log from there.

`tests/cases/power/power-cut-logs-damage-that-never-was.py` shows it.
