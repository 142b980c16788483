#!/usr/bin/env python3
"""The feed has H.264 with MPEG-1 Layer II sound, which is ffmpeg's default for MPEG-TS and usual in broadcasting. A viewer of the watch
page in Chromium presses "Sound on". Whether or not the browser can play that sound, the pictures must go on: at least 25 in nine
seconds of ten. With `control` the sound is AAC."""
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
feed = frames(clip(38, audio="-c:a aac" if mode == "control" else "-c:a mp2", mux="-omit_video_pes_length 0 -pes_payload_size 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
page = Browser()
later(0, lambda: play(feed, rtp(udp())))
time.sleep(5)
page.open(WEB + "watch")
time.sleep(5)
page.turn_sound_on()
time.sleep(4)
shown, errors = page.watch(21)
verdict(rig.alive() and sum(n >= 25 for n in shown) >= 18, f"pictures in each second: {shown}; the edge logged {rig.gaps()} frames in gaps; {sorted(errors)}")
