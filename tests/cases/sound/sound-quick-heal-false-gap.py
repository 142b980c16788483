#!/usr/bin/python3 -B
"""Two sources get one encoder's sound-only feed, the standby 2 s later. The leader is cut off, and the cut heals just as the standby takes
over. Right outcome, as with pictures: edges pause for the difference, and give all the sound but for one logged cut of up to 1.5 s. With `control` it heals 3 s later."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.loopback.situations.streams import cut_off_leader, judge_sound_after_cold_takeover
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 18 -c:a aac -f mpegts -"))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
rig.add_standby()
time.sleep(4)

later(10.4, lambda: cut_off_leader(3 if CONTROL else 0))
later(2, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(udp()))
time.sleep(5)
judge_sound_after_cold_takeover(rig, feed)
