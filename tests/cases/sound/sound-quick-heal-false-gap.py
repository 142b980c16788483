#!/usr/bin/python3 -B
"""Two sources get one encoder's sound-only feed, the standby 2 s later. The leader is cut off, and the cut heals just as the standby takes
over. Right outcome, as with pictures: edges pause for the difference, give all the sound, and log no gap. With `control` it heals 3 s later."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.loopback.situations.streams import cut_off_leader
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
places = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [places.get(frame[:188], 0) for _, frame in frames(open("all.ts", "rb").read())]
verdict(order == list(range(len(feed))) and not rig.gaps(),
        f"{len(feed) - len(set(order))} of {len(feed)} pieces of sound were not played, and {len(order) - len(set(order))} twice; "
        f"{rig.gaps()} frames were logged as gaps: {[gap['message'] for gap in rig.log('edge', 'gap')]}")
