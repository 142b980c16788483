#!/usr/bin/env python3
"""The encoder sends closed groups of pictures of 15 s, so some segments open with no keyframe. Nothing fails. A viewer opens the watch page in
Chromium 17 s into the feed. From 5 s later it must show at least 25 pictures in nine seconds of ten. With `control` the groups last 8.3 s."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.browser import Browser
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.viewers import WEB
from tests.rig.threads import later
from tests.rig.ts import frames

group = 250 if CONTROL else 450
feed = frames(clip(44, f"-c:v libx264 -preset veryfast -b:v 300k -bf 3 -sc_threshold 0 -g {group}", mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
page = Browser()
start, send = time.time(), udp()
later(0, lambda: play(feed, rtp(send)))
time.sleep(17)
page.open(WEB + "watch")
time.sleep(start + 22 - time.time())
shown, errors = page.watch(21)
verdict(rig.alive() and sum(n >= 25 for n in shown) >= 18, f"pictures in each second: {shown}; the edge logged {rig.gaps()} frames in gaps; {sorted(errors)}")
