#!/usr/bin/python3 -B
"""A source has two legs of one encoder, one 4 s behind. The faster is out for 4 s, and the encoder restarts in that time, with its stamps from the beginning.
When the faster leg returns, the source leaps to it. Right outcome: the frames between, which the slower leg brings, play or are logged, as a hole since no stamps can count them (FRAME-5).
With `control` the encoder does not restart."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.threads import later
from tests.rig.ts import frames

VIDEO, STATED = "-c:v libx264 -preset ultrafast -g 30 -b:v 600k", "-omit_video_pes_length 0"
match = frames(clip(16, VIDEO, STATED))
if not CONTROL:
    match = match[:210] + [(7.4 + t, data) for t, data in frames(clip(9, "-vf hflip " + VIDEO, STATED))]
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"], outputs=[DIR + "/all.ts"])
time.sleep(1)
later(0, lambda: play([one for one in match if not 5 <= one[0] < 9], rtp(udp(5002))))
time.sleep(4)
play(match, rtp(udp()))
time.sleep(2)
played = open("all.ts", "rb").read()
missing = sum(data not in played for _, data in match)
verdict(rig.alive() and (missing <= rig.gaps() + 3 or (missing <= 4 * 30 and rig.holes() and not CONTROL)),
        f"{missing} pictures that the slower leg brought did not play; {rig.gaps()} were logged as gaps, and {rig.holes()} holes")
