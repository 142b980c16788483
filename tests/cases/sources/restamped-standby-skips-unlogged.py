#!/usr/bin/python3 -B
"""One encoder's pictures reach two sources through two muxers whose time stamps differ, the standby 1 s later. The leader is killed and
started again. Seven seconds on the standby is killed, and the lead passes back to the input that is ahead.

Right outcome: each picture plays once, or is logged as a gap. Control: the two muxers stamp alike."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import muxed_twice
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.threads import later
from tests.rig.ts import head, payload, pictures

first, second = muxed_twice(23, "-pcr_period 40" + ("" if CONTROL else " -output_ts_offset 500"))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
rig.add_standby()
time.sleep(4)
later(8, rig.nodes["source"].kill)
later(11, lambda: rig.start("source"))
later(18, rig.nodes["standby"].kill)
later(1, lambda: play(second, rtp(udp(5002))))
play(first, rtp(udp()))
time.sleep(4)
pts = lambda picture: payload(head(picture))[9:14]
places = {pts(picture): n for feed in (first, second) for n, (_, picture) in enumerate(feed)}
order = [places[pts(picture)] for picture in pictures(open("all.ts", "rb").read())]
steps = [(a, b) for a, b in zip(order, order[1:]) if b != a + 1]
lost, logged = len(first) - len(set(order)), rig.gaps() - rig.excused()
verdict(lost == logged and all(b > a for a, b in steps), f"{lost} pictures were not played, and {logged} were logged as gaps; steps: {steps}")
