#!/usr/bin/env python3
"""Two sources get one encoder's stream, in which no keyframe shows after the first picture. Both are killed, as by a power cut, and the standby is started again.
Right outcome: the site plays again from 3 s later. With the argument `all`, the standby leads and every node is killed and started again.
With `control`, the leader is the one that is started again."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import install, must, nodes, start, stop, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames

write("""name = "cup"
[sources]
venue = { address = "127.0.0.1:7000", status.listen = 7080, feeds.final.input = "udp://127.0.0.1:5000" }
spare = { address = "127.0.0.1:7002", status.listen = 7083, feeds.final.input = "udp://127.0.0.1:5001" }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082 }
[feeds.final]
sources = ["venue", "spare"]
outputs = "udp://127.0.0.1:6000"
""")
HOSTS = "venue", "spare", "relay", "oslo"
feed, sink = frames(clip(75, "-c:v libx264 -preset ultrafast -x264-params keyint=infinite:scenecut=0 -b:v 600k")), Sink(6000)


def kill(*names):
    for name in names:
        nodes[name].kill()
        nodes[name].wait()


must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
time.sleep(4)
zero, sent = time.time(), encode(feed, 5000, 5001)
playing(sink)
if "all" in sys.argv:
    stop("venue")
    time.sleep(2)
    start("venue")
# By then both sources know that the stream has no keyframes.
until(zero + 36)
if "all" in sys.argv:
    kill(*HOSTS)
    start(*HOSTS)
else:
    kill("spare", "venue")
    start("venue" if CONTROL else "spare")
back = time.time()
until(zero + 77)
lacked = lacks(sent, sink, back + 3, zero + 74)
verdict(lacked < 15, f"oslo lacks {lacked} frames ({lacked / 30:.1f} s) of those sent from 3 s after the restart")
