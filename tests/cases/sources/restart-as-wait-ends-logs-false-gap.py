#!/usr/bin/env python3
"""Two sources have one encoder, whose stream reaches the standby 4 s later. The leader is killed, and the standby, which has taken over and is
waiting for its input, restarts 3.8 s later.

Right outcome: the edge logs as gaps the pictures that it did not play, and no others. Control: the standby does not restart."""
import sys
sys.dont_write_bytecode = True
from rig import *
LAG, KILL_AT = 4, 14
feed = frames(clip(20, mux="-omit_video_pes_length 0"))
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
rig.start("standby")
time.sleep(3)
later(0, lambda: play(feed, rtp(udp())))
later(KILL_AT, rig.nodes["source"].kill)
if "control" not in sys.argv:
    later(KILL_AT + 3.8, lambda: rig.restart("standby"))
time.sleep(LAG)
play(feed, rtp(udp(5002)))
time.sleep(2)
index = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [index[p] for p in packets(bytes(rig.sink.data)) if p in index and pid(p) == 0x100]
lost = order[-1] - order[0] + 1 - len(set(order))
if VERBOSE: rig.show(30)
verdict(order[-1] > 590 and abs(lost - rig.gaps()) <= 2, f"{lost} pictures were not played, and the edge logged {rig.gaps()} as gaps")
