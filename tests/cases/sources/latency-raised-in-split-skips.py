#!/usr/bin/python3 -B
"""Two sources have one encoder, the standby 0.3 s later. The leader is cut off, and the standby takes over. Meanwhile the operator raises the
latency beside the leader. Then the cut heals.

Right outcome: the edge pauses, and plays every picture. Control: the latency is raised after the healing."""
import time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(20, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(4)
later(7, lambda: firewall("udp dport 7000 drop", "udp sport 7000 drop"))
later(16 if CONTROL else 8, lambda: spawn([BIN, "latency", "source.toml", "2000ms"]))
later(13, firewall)
later(0.3, lambda: play(feed, rtp(udp(5002))))
result = rig.finish(play(feed, rtp(udp())), 3.5)
if max(result.delays.values()) < 1900:
    verdict(False, "could not judge: the latency did not change")
verdict(rig.exact(result), f"{result}; {[line['message'] for line in rig.log('source', 'epoch')[1:]]}")
