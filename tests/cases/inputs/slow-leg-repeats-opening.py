#!/usr/bin/env python3
"""One encoder feeds two RTP legs, the second 2 s behind. 2.2 s after the encoder's start the first leg dies for good.

Right outcome: a pause, but no picture twice. Control: it dies 4.2 s after the start."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0"
LAG = 2

feed = frames(clip(9, mux=STATED))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
later(LAG, lambda: play(feed, rtp(udp(5002))))
play([one for one in feed if one[0] < (4.2 if CONTROL else 2.2)], rtp(udp()))
time.sleep(11)
order = rig.sink.order_of(feed)
twice, back = len(order) - len(set(order)), [f"{a}->{b}" for a, b in zip(order, order[1:]) if b <= a]
verdict(len(order) > 200 and not twice and not back, f"{twice} pictures played twice; steps back: {', '.join(back) or 'none'}")
