#!/usr/bin/python3 -B
"""Two sources get one encoder's sound-only feed (MPEG-1 Layer II), the standby 1 s later, as over RIST with its defaults. The leader is
killed. Right outcome: edges pause for the difference, and give each PES once, in order. With `control` the standby is 0.1 s behind."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 16 -c:a mp2 -f mpegts -"))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
rig.add_standby()
time.sleep(4)
later(10, rig.nodes["source"].kill)
later(.1 if CONTROL else 1, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(udp()))
time.sleep(4)
places = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [places.get(frame[:188], 0) for _, frame in frames(open("all.ts", "rb").read())]
back = [(a, b) for a, b in zip(order, order[1:]) if b <= a]
verdict(not back and order[-1] == len(feed) - 1,
        f"of {len(feed)} pieces of sound, {len(set(order))} were played, {len(order) - len(set(order))} of them again; steps back: {back}")
