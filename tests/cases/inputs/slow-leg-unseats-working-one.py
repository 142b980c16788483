#!/usr/bin/env python3
"""One encoder feeds two RTP legs. The first in the list is 5 s behind. The fast one is cut from 6 s to 9 s, and whole from then on.

Right outcome: once the fast leg is back, the edge plays without another pause. With `control` the cut lasts 1.5 s."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(22, mux="-omit_video_pes_length 0"))
rig = Chain(input=["rtp://127.0.0.1:5002", "rtp://127.0.0.1:5000"])
time.sleep(2)
zero, back, out = time.time(), 7.5 if CONTROL else 9, udp()
later(5, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(lambda datagram: 6 < time.time() - zero < back or out(datagram)))
times = [t - zero for t in rig.sink.times]
pauses = [(round(a, 1), round(b - a, 1)) for a, b in zip(times, times[1:]) if b - a > .5 and a > back + 1.2]
verdict(rig.alive() and len(times) > 500 and not pauses, f"pauses after the fast leg was back (at, seconds): {pauses}")
