# thin-taker-swamps-its-hub

**Found** by an independent check of connectors, on real processes. **It is open.**

**How it showed.** A hub serves two takers at 2 Mbps over an uplink of 14 Mbps, three times what they need. tv2's own line sags to half of the feed's rate, and its
receiver asks for what it lacks. Nothing limits SRT's repairs, so the hub sends tv2 many times the feed and fills the uplink's queue.
rai, whose line is perfect and whose latency is the default, then loses frames.
Right outcome: rai gets every frame. With `control` tv2's line stays whole.

**Cause,** by reading. Nothing limits libsrt's repairs, and `note_repairs` only warns. The hub sent the thin taker 4.6 times the feed at 120 ms of latency, and 26 times at 3 s.

`tests/cases/connectors/thin-taker-swamps-its-hub.py` shows it.
