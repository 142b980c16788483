#!/usr/bin/env python3
"""`lockstep apply` gives rome another decoder. Then rome loses its state folder and starts again, six times.
Right outcome: a node with an empty disk catches up before it answers, so the decoder that the plan took away gets nothing more.
With the argument `control`, the state folder is kept."""
import shutil, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import install, must, start, stop, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames

PLAN = ONE_RELAY + """\
oslo = { feeds.final.outputs = "udp://127.0.0.1:6002", status.listen = 7082 }
rome = { feeds.final.outputs = "udp://127.0.0.1:%s", status.listen = 7083 }
"""
HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(60))
write(PLAN % 6000)
must("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
old, new, oslo, sent = Sink(6000), Sink(6001), Sink(6002), encode(feed, 5000)
playing(old, oslo)
write(PLAN % 6001)
must("apply", "desk/cup.toml")
playing(new)
time.sleep(2)
strays = []
for _ in range(6):
    had = len(old.data)
    stop("rome")
    if not CONTROL:
        shutil.rmtree("hosts/rome/node.state")
    start("rome")
    time.sleep(3)
    playing(new)
    strays.append(len(frames(bytes(old.data[had:]))) if len(old.data) > had else 0)
verdict(not any(strays), f"after each of rome's starts, the decoder that the plan took away got this many frames: {strays}")
