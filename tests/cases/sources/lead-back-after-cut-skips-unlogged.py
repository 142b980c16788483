#!/usr/bin/env python3
"""Two sources have one encoder, the standby's input 4 s behind. The leader is cut off for 3.3 s, so the standby takes over and waits for
its input. Half a second after the cut heals, the standby is killed, and the first source leads again.

Right outcome: each picture is played or logged as a gap. Control: the standby lives."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.threads import later
from tests.rig.ts import frames

LAG = 4
feed = frames(clip(18, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(2)
later(LAG, lambda: play(feed, rtp(udp(5002))))
later(9, lambda: firewall("udp dport 7000 drop", "udp sport 7000 drop"))
later(12.3, firewall)
if not CONTROL:
    later(12.8, rig.nodes["standby"].kill)
play(feed, rtp(udp()))
time.sleep(LAG + 2)
order = rig.sink.order_of(feed)
lost = order[-1] - order[0] + 1 - len(set(order))
if VERBOSE: rig.show(30); print([l["message"] for l in rig.log("edge", "playing")])
verdict(order[-1] > 530 and lost <= rig.gaps() + 2, f"{lost} pictures were not played, and the edge logged {rig.gaps()} as gaps")
