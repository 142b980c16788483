#!/usr/bin/env python3
"""Two sources have one encoder, and the leader's input is 4 s behind the standby's. The standby starts, and 2.7 s later the leader is killed.

Right outcome: each picture is played or logged as a gap. Control: the standby starts 6 s before the leader is killed."""
import sys
sys.dont_write_bytecode = True
from rig import *
control = sys.argv[1:2] == ["control"]
LAG, KILL_AT = 4, 13
feed = frames(clip(20, mux="-omit_video_pes_length 0"))
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
later(LAG, lambda: play(feed, rtp(udp())))
later(KILL_AT - (6 if control else 2.7), lambda: rig.start("standby"))
later(KILL_AT, rig.nodes["source"].kill)
play(feed, rtp(udp(5002)))
time.sleep(LAG + 2)
index = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [index[p] for p in packets(bytes(rig.sink.data)) if p in index and pid(p) == 0x100]
lost = order[-1] - order[0] + 1 - len(set(order))
if VERBOSE: rig.show(30)
verdict(order[-1] > 590 and lost <= rig.gaps() + 2, f"{lost} pictures were not played, and the edge logged {rig.gaps()} as gaps")
