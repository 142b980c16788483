# returning-source-bills-played-frames

**Found** by an independent check of the core under power cuts, on real processes. **It is open.**

**How it showed.** One encoder feeds two sources. All other nodes lose power for 2 s, and the leader loses only its line, for 15 s.
The standby is on air when that line returns.

Right outcome: the site plays on through the leader's return, and the report has no gap for frames that it played.
Control: the leader loses its line, and no host restarts.

**Cause,** by reading. `Source::handle_conflict` gives way to the timeline that is further on, whoever has the lease, and a new one starts 2 s behind on purpose. A stalled source should never impose its timeline on the holder. The false bill is mended; the 110 dark frames are not.

`tests/cases/power/returning-source-bills-played-frames.py` shows it.
