#!/usr/bin/env python3
"""The only source is cut off for 15 s, so the feed pauses at every edge. The edge hears its relay throughout. Four copies of ffmpeg play its HLS.
Right outcome: the playlist is served throughout, and the players go on when the feed is back.
With the argument `control`, the source is down for those 15 s instead."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import until
from tests.rig.loopback.encoders import encode_rtp
from tests.rig.loopback.sandbox import cut_off, firewall, spawn
from tests.rig.loopback.viewers import WEB, ask
from tests.rig.threads import later

feed = looped(60, 30, 300)
rig = Chain("rtp://127.0.0.1:5000")
encode_rtp(feed, 5000, zero := time.time())
players = []
for n in range(4):
    until(zero + 11 + n / 4)
    players.append(spawn(f"ffmpeg -v quiet -i {WEB}live.m3u8 -c copy -flush_packets 1 -f framecrc player-{n}".split()))
until(zero + 20)
given(all(player.poll() is None and Path(f"player-{n}").exists() for n, player in enumerate(players)), "the players did not start")
if CONTROL:
    rig.nodes["source"].kill()
    later(15, lambda: rig.start("source"))
else:
    cut_off(7000)
    later(15, firewall)
refusals = 0
while time.time() < zero + 50:
    refusals += ask(8080, "live.m3u8")[0] == 503
    time.sleep(0.1)
ended = sum(player.poll() is not None for player in players)
causes = [event["cause"] for event in rig.log("edge", "stall")]
verdict(not ended and not refusals, f"{ended} of 4 players ended, and the playlist was a 503 for {refusals / 10} s; the edge's stalls were {causes}")
