#!/usr/bin/env python3
"""Two sources have one encoder, whose stream reaches the standby 4 s later. The leader is killed. While the standby waits for its
input to catch up, that input drops out for 8 s.

Right outcome: each picture is played or logged as a gap. Control: the same dropout begins once the input has caught up."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

LAG, KILL_AT, OUT_S = 4, 10, 8
out_at = KILL_AT + (2 if CONTROL else -0.5)  # by the encoder's time
feed = frames(clip(23, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(3)
later(0, lambda: play(feed, rtp(udp())))
later(KILL_AT, rig.nodes["source"].kill)
time.sleep(LAG)
line, out_from = udp(5002), time.time() + out_at
play(feed, rtp(lambda datagram: out_from < time.time() < out_from + OUT_S or line(datagram)))
time.sleep(2)
order = rig.sink.order_of(feed)
lost = order[-1] - order[0] + 1 - len(set(order))
if VERBOSE: rig.show(30)
verdict(order[-1] > 680 and abs(lost - rig.gaps()) <= 2, f"{lost} pictures were not played, and the edge logged {rig.gaps()} as gaps")
