#!/usr/bin/env python3
"""The encoder sends H.264 with open groups of pictures, as broadcast encoders do. Nothing fails. A viewer opens the watch page in
Chromium 17 s into the feed. From 6 s later it must show at least 25 pictures in nine seconds of ten. With `loss` the page is open
from the start, and the source loses 0.2 s of input at 17 s. With `refresh` the encoder uses intra refresh.
With `control` the groups are closed."""
import sys, time

from tests.rig.case import verdict
from tests.rig.loopback.browser import Browser
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.viewers import WEB
from tests.rig.threads import later
from tests.rig.ts import frames

mode = sys.argv[1] if sys.argv[1:] else ""
groups = {"control": "-bf 3", "refresh": "-tune zerolatency -intra-refresh 1"}.get(mode, "-bf 3 -x264-params open-gop=1")
feed = frames(clip(44, "-c:v libx264 -preset veryfast -b:v 300k -g 60 " + groups, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
page = Browser()
start, send = time.time(), udp()
later(0, lambda: play(feed, rtp(lambda datagram: mode == "loss" and 17.1 < time.time() - start < 17.3 or send(datagram))))
time.sleep(4 if mode == "loss" else 17)
page.open(WEB + "watch")
time.sleep(start + 22 - time.time())
shown, errors = page.watch(21)
verdict(rig.alive() and sum(n >= 25 for n in shown) >= 18, f"pictures in each second: {shown}; the edge logged {rig.gaps()} frames in gaps; {sorted(errors)}")
