#!/usr/bin/env python3
"""Two sources have one encoder, whose stream reaches the standby 4 s later. The leader is killed. While the standby waits for its
input to catch up, that input drops out for 8 s.

Right outcome: each picture is played or logged as a gap. Control: the same dropout begins once the input has caught up."""
import sys
sys.dont_write_bytecode = True
from rig import *
LAG, KILL_AT, OUT_S = 4, 10, 8
out_at = KILL_AT + (2 if "control" in sys.argv else -0.5)  # by the encoder's time
feed = frames(clip(23, mux="-omit_video_pes_length 0"))
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
rig.start("standby")
time.sleep(3)
later(0, lambda: play(feed, rtp(udp())))
later(KILL_AT, rig.nodes["source"].kill)
time.sleep(LAG)
line, out_from = udp(5002), time.time() + out_at
play(feed, rtp(lambda datagram: out_from < time.time() < out_from + OUT_S or line(datagram)))
time.sleep(2)
index = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [index[p] for p in packets(bytes(rig.sink.data)) if p in index and pid(p) == 0x100]
lost = order[-1] - order[0] + 1 - len(set(order))
if VERBOSE: rig.show(30)
verdict(order[-1] > 680 and abs(lost - rig.gaps()) <= 2, f"{lost} pictures were not played, and the edge logged {rig.gaps()} as gaps")
