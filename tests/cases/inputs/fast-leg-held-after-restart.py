#!/usr/bin/python3 -B
"""A source has two legs of one encoder, the second 2 s behind. The faster goes out, and the slower takes over; its path stalls once for 0.7 s, and
loses nothing. The encoder restarts with its stamps from the beginning. The slower leg does not come back, but the faster does. Right outcome: the
site plays the faster leg's pictures from a second after its return. With `control` the slower leg does not stall."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.threads import later
from tests.rig.ts import frames

VIDEO, STATED = "-c:v libx264 -preset ultrafast -g 30 -b:v 600k", "-omit_video_pes_length 0"
first, second = frames(clip(8, VIDEO, STATED)), frames(clip(11, "-vf hflip " + VIDEO, STATED))
stall = 0 if CONTROL else .7
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"], outputs=[DIR + "/all.ts"])
time.sleep(1)
later(2, lambda: play([(7 + stall if 7 < t < 7 + stall else t, data) for t, data in first], rtp(udp(5002))))
zero = time.time()
play([one for one in first if one[0] < 6], rtp(udp()))
time.sleep(zero + 10.5 - time.time())
play(second, rtp(udp(), 8))
time.sleep(2.5)
played = open("all.ts", "rb").read()
missing = sum(data not in played for _, data in second[30:])
verdict(rig.alive() and missing <= rig.excused(), f"{missing} pictures that the working leg brought did not play; {rig.gaps()} were logged as gaps")
