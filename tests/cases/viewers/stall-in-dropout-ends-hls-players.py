#!/usr/bin/env python3
"""The encoder's link fails for 15 s. Ten seconds into that, when nothing is due, the edge's host stands still for 0.3 s. Four copies of ffmpeg play its HLS.
Right outcome: the stall's cause stays the input, the playlist is served throughout, and the players go on when the feed is back.
With the argument `control`, the host does not stand still."""
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import looped
from tests.rig.loopback.desk import until
from tests.rig.loopback.encoders import encode_rtp
from tests.rig.loopback.sandbox import firewall, spawn, stall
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
firewall("udp dport 5000 drop")
later(15, firewall)
if not CONTROL:
    later(10, lambda: stall(rig.nodes["edge"], 0.3))
refusals = 0
while time.time() < zero + 50:
    refusals += ask(8080, "live.m3u8")[0] == 503
    time.sleep(0.1)
ended = sum(player.poll() is not None for player in players)
causes = [event["cause"] for event in rig.log("edge", "stall")]
verdict(not ended and not refusals, f"{ended} of 4 players ended, and the playlist was a 503 for {refusals / 10} s; the edge's stalls were {causes}")
