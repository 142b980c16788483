#!/usr/bin/env python3
"""Two sources have one encoder, whose stream reaches one of them 5.5 s later. The other leads, is killed, and is back 4 s later. It
takes the lead again when nothing leaves the lagging one for 0.8 s. Five seconds on, it stalls for 0.8 s.

Right outcome: edges pause for the lag and a cold standby's cut at most. Control: the last stall is left out."""
import signal, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.threads import later
from tests.rig.ts import frames

LAG, KILL = 5.5, 10.5
feed = frames(clip(39, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(3)
later(LAG, lambda: play(feed, rtp(udp())))
later(KILL, lambda: rig.nodes["standby"].kill())
later(KILL + 4, lambda: rig.start("standby"))
later(KILL + 7.8, lambda: firewall("udp sport 7000 drop"))
later(KILL + 8.6, firewall)
if not CONTROL:
    later(KILL + 13.1, lambda: rig.nodes["standby"].send_signal(signal.SIGSTOP))
    later(KILL + 13.9, lambda: rig.nodes["standby"].send_signal(signal.SIGCONT))
zero = play(feed, rtp(udp(5002)))[0][0]
times = [t - zero for t in rig.sink.times] + [time.time() - zero]
pauses = [(round(a, 1), round(b - a, 1)) for a, b in zip(times, times[1:]) if b - a > .3]
if VERBOSE: rig.show(30)
verdict(max(p for _, p in pauses or [(0, 0)]) < LAG + 2.5, f"pauses at the edge (at, seconds): {pauses}; frames logged as gaps: {rig.gaps()}")
