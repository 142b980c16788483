#!/usr/bin/python3 -B
"""Two sources get one sound-only feed, the standby 1 s later. After 10 s its stamps step back by 2 s, as at a splice, and 0.4 s on the leader
is killed. Right outcome: edges pause for the difference, and give all the sound but for one logged cut of up to 1.5 s. With `control` the stamps run on."""
import time

from tests.rig.case import CONTROL
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.loopback.situations.streams import judge_sound_after_cold_takeover
from tests.rig.threads import later
from tests.rig.ts import frames

sound = lambda seed, seconds, first: sh(f"ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed={seed} -t {seconds} -c:a mp2 "
                                        f"-output_ts_offset {first} -f mpegts -")
feed = frames(sound(1, 10, 0) + sound(2, 6, 10.02 if CONTROL else 8))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
rig.add_standby()
time.sleep(4)
later(10.4, rig.nodes["source"].kill)
later(1, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(udp()))
time.sleep(4)
judge_sound_after_cold_takeover(rig, feed)
