#!/usr/bin/python3 -B
"""Two sources get ffmpeg's sound-only AAC feed at the same moment. The standby is restarted, so it joins the stream under way. 8 s later
the leader is killed. Right outcome: the edge gives all the sound but for one logged cut of up to 1.5 s. With `control` the standby is not restarted."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.loopback.situations.streams import judge_sound_after_cold_takeover
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 16 -c:a aac -f mpegts -"))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
rig.add_standby()
time.sleep(4)
later(next(t for t, _ in feed if t > 12) + .1, rig.nodes["source"].kill)
if not CONTROL:
    later(4, lambda: rig.restart("standby"))
inputs = udp(), udp(5002)
play(feed, rtp(lambda datagram: [send(datagram) for send in inputs]))
time.sleep(3)
judge_sound_after_cold_takeover(rig, feed)
