#!/usr/bin/env python3
"""Two sources have one encoder, the standby's input 4 s behind. The leader is cut off for 3.3 s, so the standby takes over and waits for
its input. Half a second after the cut heals, the standby is killed, and the first source leads again.

Right outcome: each picture is played or logged as a gap. Control: the standby lives."""
import sys
sys.dont_write_bytecode = True
from rig import *
LAG = 4
feed = frames(clip(18, mux="-omit_video_pes_length 0"))
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
rig.start("standby")
time.sleep(2)
later(LAG, lambda: play(feed, rtp(udp(5002))))
later(9, lambda: firewall("udp dport 7000 drop", "udp sport 7000 drop"))
later(12.3, firewall)
if "control" not in sys.argv:
    later(12.8, rig.nodes["standby"].kill)
play(feed, rtp(udp()))
time.sleep(LAG + 2)
index = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [index[p] for p in packets(bytes(rig.sink.data)) if p in index and pid(p) == 0x100]
lost = order[-1] - order[0] + 1 - len(set(order))
if VERBOSE: rig.show(30); print([l["message"] for l in rig.log("edge", "playing")])
verdict(order[-1] > 530 and lost <= rig.gaps() + 2, f"{lost} pictures were not played, and the edge logged {rig.gaps()} as gaps")
