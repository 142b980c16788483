#!/usr/bin/env python3
"""Two sources have one encoder, the standby's input 4 s behind. The leader is killed. 1.4 s later, while the standby waits for its
input to catch up, it is restarted.

Right outcome: a gap, but no picture twice. Control: the standby is not restarted."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

LAG, SECONDS = 4, 13
feed = frames(clip(SECONDS, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(2)
later(LAG, lambda: play(feed, rtp(udp(5002))))
later(8.05, rig.nodes["source"].kill)
if not CONTROL:
    later(9.45, lambda: rig.restart("standby"))
play(feed, rtp(udp()))
time.sleep(LAG + 2)
given = rig.sink.pictures_of(feed)
order, times = [n for n, _ in given], [t for _, t in given]
twice, back = len(order) - len(set(order)), [f"{a}->{b}" for a, b in zip(order, order[1:]) if b <= a]
verdict(len(order) > 270 and not twice and not back, f"{twice} pictures played twice; steps back: {', '.join(back) or 'none'}")
