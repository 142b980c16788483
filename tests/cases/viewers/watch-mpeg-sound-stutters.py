#!/usr/bin/env python3
"""The feed has MP2 sound in stereo, as is usual in DVB, or with `mp3` that. A viewer of the watch page in Chromium turns the sound on. It must play,
with at least 25 pictures in seven seconds of eight. With `control` the sound is AAC."""
import sys, time

from tests.rig.case import verdict
from tests.rig.loopback.browser import Browser
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.viewers import WEB
from tests.rig.threads import later
from tests.rig.ts import frames

sound = {"mp2": "mp2 -ac 2 -b:a 192k", "mp3": "libmp3lame", "control": "aac"}[sys.argv[1] if sys.argv[1:] else "mp2"]
feed = frames(clip(22, audio="-c:a " + sound, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
page = Browser()
later(0, lambda: play(feed, rtp(udp())))
time.sleep(5)
page.open(WEB + "watch")
time.sleep(2)
page.turn_sound_on()
time.sleep(3)
shown, heard = page.pictures_each_second(8), page.run("document.querySelector('video').webkitAudioDecodedByteCount")
verdict(rig.alive() and sum(n >= 25 for n in shown) >= 7 and heard > 0, f"pictures in each second: {shown}; {heard} bytes of sound decoded")
