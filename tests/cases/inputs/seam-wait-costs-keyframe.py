#!/usr/bin/python3 -B
"""A feed has a latency of 120 ms. Its encoder pauses for half a second, loses nothing, and goes on with a keyframe under a new SSRC.
Right outcome: the pictures after the pause play. With `control` it keeps its SSRC."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.ts import frames

feed = frames(clip(10, "-vf \"setpts='PTS+15*gt(N,199)'\" -vsync vfr -c:v libx264 -preset ultrafast -g 20 -b:v 600k", "-omit_video_pes_length 0", audio="-an"))
rig = Chain("rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"], source='latency = "120 ms"')
time.sleep(2)
send = rtp(udp())
play(feed[:200], send)
time.sleep(16 / 30)
play(feed[200:], send if CONTROL else rtp(udp(), 9, 9000))
time.sleep(1)
recorded = open("all.ts", "rb").read()
lost = [n for n in range(200, 240) if feed[n][1] not in recorded]
verdict(rig.alive() and not lost, f"{len(lost)} pictures after the pause were not played {lost}; picture 200 is a keyframe")
