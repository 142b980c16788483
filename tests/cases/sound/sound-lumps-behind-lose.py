#!/usr/bin/python3 -B
"""Two sources get ffmpeg's sound-only AAC feed (one PES every third of a second), the standby 1 s later, as over RIST with its defaults.
The leader is killed. Right outcome: edges pause for the difference, and give all the sound but for one logged cut of up to 1.5 s. With `control` the standby is 2 s behind."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.loopback.situations.streams import judge_sound_after_cold_takeover
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 15 -c:a aac -f mpegts -"))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
rig.add_standby()
time.sleep(4)
later(next(t for t, _ in feed if t > 9) + .1, rig.nodes["source"].kill)
later(2 if CONTROL else 1, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(udp()))
time.sleep(5)
judge_sound_after_cold_takeover(rig, feed)
