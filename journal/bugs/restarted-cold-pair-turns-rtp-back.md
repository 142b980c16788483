# restarted-cold-pair-turns-rtp-back

**Found** by an independent check of the core under power cuts, on real processes. **It is open.**

**How it showed.** Two sources have an encoder each, and the feed's RTP count has got to over 30,000, as after 40 s at 8 Mbps.
Both lose power. The standby is back at once, and 3 s later it restarts again as the leader returns.
When the feed plays again, one of two edges restarts.

Right outcome: no RTP number steps back, and both edges end with the same numbers.
In `control` one encoder feeds both sources.

**Cause,** by reading. A restarted leader that waits to cut in puts its guessed count into its beacons, and `Marker::hear` takes that for a signed one. It is a race, which failed in five runs of six.

`tests/cases/power/restarted-cold-pair-turns-rtp-back.py` shows it.
