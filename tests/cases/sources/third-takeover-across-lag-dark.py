#!/usr/bin/env python3
"""Two sources have one encoder, whose stream reaches one of them 5.5 s later. The other leads, is killed, and is back 4 s later. It
takes the lead again when nothing leaves the lagging one for 0.8 s. Five seconds on, it stalls for 0.8 s.

Right outcome: edges pause for the lag at most. Control: the last stall is left out."""
import sys
sys.dont_write_bytecode = True
from rig import *
LAG, KILL = 5.5, 10.5
feed = frames(clip(39, mux="-omit_video_pes_length 0"))
rig = Rig(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write('key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "rtp://127.0.0.1:5002"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
rig.start("standby")
time.sleep(3)
later(LAG, lambda: play(feed, rtp(udp())))
later(KILL, lambda: rig.nodes["standby"].kill())
later(KILL + 4, lambda: rig.start("standby"))
later(KILL + 7.8, lambda: firewall("udp sport 7000 drop"))
later(KILL + 8.6, firewall)
if "control" not in sys.argv:
    later(KILL + 13.1, lambda: rig.nodes["standby"].send_signal(signal.SIGSTOP))
    later(KILL + 13.9, lambda: rig.nodes["standby"].send_signal(signal.SIGCONT))
zero = play(feed, rtp(udp(5002)))[0][0]
times = [t - zero for t in rig.sink.times] + [time.time() - zero]
pauses = [(round(a, 1), round(b - a, 1)) for a, b in zip(times, times[1:]) if b - a > .3]
if VERBOSE: rig.show(30)
verdict(max(p for _, p in pauses or [(0, 0)]) < LAG + 1.5, f"pauses at the edge (at, seconds): {pauses}; frames logged as gaps: {rig.gaps()}")
