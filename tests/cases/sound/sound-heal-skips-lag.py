#!/usr/bin/python3 -B
"""Two sources get one encoder's sound-only AAC feed, the standby 2 s later. The leader is cut off for 6 s, so the standby takes over, and
then the cut heals. Right outcome, as with pictures: edges pause once for the difference, and give all the sound but for one logged cut of up to 1.5 s. With `control` it never heals."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, firewall, sh
from tests.rig.loopback.situations.streams import judge_sound_after_cold_takeover
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 21 -c:a aac -f mpegts -"))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
rig.add_standby()
time.sleep(4)
later(8, lambda: firewall("udp dport 7000 drop", "udp sport 7000 drop"))
if not CONTROL:
    later(14, firewall)
later(2, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(udp()))
time.sleep(5)
judge_sound_after_cold_takeover(rig, feed)
