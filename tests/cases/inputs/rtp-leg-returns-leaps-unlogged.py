#!/usr/bin/env python3
"""One encoder feeds two RTP legs, the second 2 s behind and whole. The first is cut from 6 s to 9 s, and its numbers run on meanwhile.

Right outcome: each picture plays or is logged as a gap. With `control` the second leg is 0.7 s behind."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(16, mux="-omit_video_pes_length 0"))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"])
time.sleep(2)
zero, out = time.time(), udp()
later(.7 if CONTROL else 2, lambda: play(feed, rtp(udp(5002))))
result = rig.finish(play(feed, rtp(lambda datagram: 6 < time.time() - zero < 9 or out(datagram))), 4)
missing = [n for n in result.missing if n > 150]
verdict(rig.alive() and len(missing) <= rig.gaps(), f"{len(missing)} pictures missing {missing[:1] + missing[-1:]}; the edge logs {rig.gaps()}")
