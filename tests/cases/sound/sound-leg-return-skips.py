#!/usr/bin/python3 -B
"""A sound-only feed (MPEG-1 Layer II) comes on two RTP legs, the second 1 s behind. The first fails for 6 s and returns.
Right outcome: the edge gives all the sound, or logs a gap or a hole where the source leaps ahead. With `control` the first leg never returns."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 20 -c:a mp2 -f mpegts -"))
rig = Chain(input=["rtp://127.0.0.1:5000", "rtp://127.0.0.1:5002"], outputs=[DIR + "/all.ts"])
time.sleep(3)
zero, first = time.time(), udp()
later(1, lambda: play(feed, rtp(udp(5002))))
play(feed, rtp(lambda datagram: 7 < time.time() - zero < (99 if CONTROL else 13) or first(datagram)))
time.sleep(4)
places = {frame[:188]: n for n, (_, frame) in enumerate(feed)}
order = [places.get(frame[:188], 0) for _, frame in frames(open("all.ts", "rb").read())]
lost, logged = len(feed) - len(set(order)), rig.gaps() - rig.excused()
verdict(rig.alive() and order == sorted(set(order)) and (logged or rig.holes() or not lost),
        f"{lost} of {len(feed)} pieces of sound ({lost * 48} ms) were not played, and {logged} frames were logged as gaps; "
        f"steps: {[(a, b) for a, b in zip(order, order[1:]) if b != a + 1]}")
