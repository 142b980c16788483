#!/usr/bin/env python3
"""Two sources have one encoder, and the leader's input is 4 s behind the standby's. The standby starts, and 2.7 s later the leader is killed.

Right outcome: each picture is played or logged as a gap. Control: the standby starts 6 s before the leader is killed."""
import time

from tests.rig.case import BIN, CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import later
from tests.rig.ts import frames

LAG, KILL_AT = 4, 13
feed = frames(clip(20, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
later(LAG, lambda: play(feed, rtp(udp())))
later(KILL_AT - (6 if CONTROL else 2.7), lambda: rig.start("standby"))
later(KILL_AT, rig.nodes["source"].kill)
play(feed, rtp(udp(5002)))
time.sleep(LAG + 2)
order = rig.sink.order_of(feed)
lost = order[-1] - order[0] + 1 - len(set(order))
if VERBOSE: rig.show(30)
verdict(order[-1] > 590 and lost <= rig.gaps() + 2, f"{lost} pictures were not played, and the edge logged {rig.gaps()} as gaps")
