#!/usr/bin/env python3
"""The feed's pictures are HEVC, or with `mpeg2` MPEG-2. The watch page in Chromium must either show them or name that codec. With `control` they are H.264."""
import sys, time

from tests.rig.case import verdict
from tests.rig.loopback.browser import Browser
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.viewers import WEB
from tests.rig.threads import later
from tests.rig.ts import frames

name, encoder = {"hevc": ("HEVC", "libx265 -preset ultrafast -x265-params log-level=none"), "mpeg2": ("MPEG-2", "mpeg2video"),
                 "control": ("H.264", "libx264 -preset ultrafast")}[sys.argv[1] if sys.argv[1:] else "hevc"]
feed = frames(clip(14, f"-c:v {encoder} -g 30", mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
page = Browser()
later(0, lambda: play(feed, rtp(udp())))
time.sleep(5)
page.open(WEB + "watch")
time.sleep(3)
shown, notice = page.pictures_each_second(4), page.run("document.querySelector('p').textContent")
verdict(rig.alive() and (name in notice) != (min(shown) >= 20), f"pictures in each second: {shown}; the page says {notice!r}")
