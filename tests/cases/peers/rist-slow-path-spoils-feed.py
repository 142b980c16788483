#!/usr/bin/python3 -B
"""ristsender sends a feed over two paths to one RIST input, each carrying everything. One is perfect. The other's queue grows to 4 s for
a while, as a mobile link's does. Right outcome: no frame is lost or wrong. With `shared` the paths take turns, and the first repairs.
With `control` the queue grows only to 2.5 s. With `librist`, ristreceiver takes the paths and hands the feed over by UDP."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.slow_path import SlowPath
from tests.rig.threads import later
from tests.rig.ts import frames


def congest():
    for step in range(1, 81):
        slow.delay = (2.5 if CONTROL else 4) * step / 80
        time.sleep(.05)
    time.sleep(4)
    slow.delay = 0.01


feed = frames(clip(24, "-c:v libx264 -preset ultrafast -g 60 -b:v 2M", rate=60))
if "librist" in sys.argv:
    spawn(["ristreceiver", "-i", "rist://@127.0.0.1:5100", "-o", "udp://127.0.0.1:5000"])
rig = Chain("udp://127.0.0.1:5000" if "librist" in sys.argv else "rist://@127.0.0.1:5100")
fast, slow, weight = SlowPath(5200), SlowPath(5300), 5 if "shared" in sys.argv else 0
spawn(["ristsender", "-i", "udp://127.0.0.1:4000", "-o", f"rist://127.0.0.1:5200?weight={weight},rist://127.0.0.1:5300?weight={weight}"])
time.sleep(2)
later(4, congest)
result = rig.finish(play(feed, udp(4000)), 3)
lost = [index for index in result.missing if 60 <= index < result.sent - 1]
verdict(rig.alive() and len(lost) <= rig.excused() and not result.foreign,
        f"{len(lost)} of {result.sent} frames missing {lost[:1] + lost[-1:]}, {result.foreign} foreign bytes; the edge logs gaps of {rig.gaps()}")
