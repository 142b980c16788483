#!/usr/bin/env python3
"""Two sources have one encoder, whose stream reaches the standby 4 s later. The leader is killed, and the standby, which has taken over and is
waiting for its input, restarts 3.8 s later.

Right outcome: the edge logs as gaps the pictures that it did not play, and no others. Control: the standby does not restart."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

LAG, KILL_AT = 4, 14
feed = frames(clip(20, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(3)
later(0, lambda: play(feed, rtp(udp())))
later(KILL_AT, rig.nodes["source"].kill)
if not CONTROL:
    later(KILL_AT + 3.8, lambda: rig.restart("standby"))
time.sleep(LAG)
play(feed, rtp(udp(5002)))
time.sleep(2)
order = rig.sink.order_of(feed)
lost = order[-1] - order[0] + 1 - len(set(order))
if VERBOSE: rig.show(30)
verdict(order[-1] > 590 and abs(lost - rig.gaps()) <= 2, f"{lost} pictures were not played, and the edge logged {rig.gaps()} as gaps")
