#!/usr/bin/python3 -B
"""Two sources get one AAC feed of sound alone that falls silent for one second in four, the standby 2 s later. The leader is cut off, the
standby takes over, and 3 s later the cut heals. Right outcome: edges give all the sound but for one logged cut of up to 1.5 s. With `control` it never heals."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.loopback.situations.streams import cut_off_leader, judge_sound_after_cold_takeover
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 18 -af \"volume='lt(mod(t,4),3)':eval=frame\" -c:a aac -b:a 256k -f mpegts -"))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
rig.add_standby()
time.sleep(4)

later(7, lambda: cut_off_leader(1000 if CONTROL else 3))
later(2, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(udp()))
time.sleep(5)
judge_sound_after_cold_takeover(rig, feed, named_by=376)
